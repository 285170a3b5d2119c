package io.relaymem.bench.relaymem;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.relaymem.bench.measure.ResourceMonitor;
import io.relaymem.bench.relaymem.OperationRequests.Kind;
import io.relaymem.bench.spi.Driver;
import io.relaymem.bench.spi.DriverOptions;
import io.relaymem.bench.spi.Target;
import io.relaymem.bench.workload.Workloads;
import io.relaymem.cluster.LaunchOptions;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;

/** The {@code bench-operations} command. */
@Command(
        name = "bench-operations",
        description =
                "Time each operation by itself on a temporary cluster, over RESP and HTTP, on small and large inputs.")
public final class OperationsCommand implements Runnable {
    private static final Duration DURATION = Duration.ofSeconds(1);

    private record Mode(ClientProtocol protocol, int connectionCount, int pipelineDepth) {}

    private static final List<Mode> MODES = List.of(
            new Mode(ClientProtocol.RESP, 10, 100), new Mode(ClientProtocol.RESP, 1_000, 1),
            new Mode(ClientProtocol.HTTP, 10, 100), new Mode(ClientProtocol.HTTP, 1_000, 1));

    @Override
    public void run() {
        try (ClusterTarget target = ClusterTarget.startCluster(
                Workloads.loadWorkload("steady", Map.of(), null),
                ClientProtocol.RESP,
                LaunchOptions.DEFAULTS,
                /* ioThreadCount= */ null)) {
            Thread shutdownHook = new Thread(target::close);
            Runtime.getRuntime().addShutdownHook(shutdownHook);
            System.out.println("protocol connections input operation   requests/s  node CPU us  failed");
            MODES.forEach(mode -> measureMode(target, mode));
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        }
    }

    private static void measureMode(ClusterTarget target, Mode mode) {
        EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
        try {
            Driver driver = target.openPipelinedDriver(
                    loops.next(),
                    mode.protocol,
                    new DriverOptions(mode.connectionCount, mode.pipelineDepth, /* probes= */ true));
            measureKinds(target, mode, loops.next(), driver, false);
            measureKinds(target, mode, loops.next(), driver, true);
            loops.execute(driver::close);
        } finally {
            var _ = loops.shutdownGracefully();
        }
    }

    private static void measureKinds(Target target, Mode mode, EventLoop loop, Driver driver, boolean large) {
        OperationRequests requests = new OperationRequests(large);
        ResourceMonitor monitor = new ResourceMonitor(target::getProcessIds);
        int concurrency = large ? 100 : 1_000;
        new OperationRun(loop, driver, number -> requests.createRequest(Kind.REMEMBER, number), Duration.ZERO)
                .sendRequests(OperationRequests.MEMORY_COUNT);
        for (Kind kind : Kind.values()) {
            // The first run is the warm-up.
            new OperationRun(loop, driver, number -> requests.createRequest(kind, number), DURATION)
                    .sendRequests(concurrency);
            double startCpuSeconds = monitor.sampleUsage().targetCpuSeconds();
            OperationRun.Result result = new OperationRun(
                            loop, driver, number -> requests.createRequest(kind, number), DURATION)
                    .sendRequests(concurrency);
            System.out.printf(
                    Locale.ROOT,
                    "%-8s %11d %-5s %-10s %,11.0f %,12.1f %7d%n",
                    mode.protocol,
                    mode.connectionCount,
                    large ? "large" : "small",
                    kind,
                    result.successCount() * 1e9 / result.elapsedNanos(),
                    (monitor.sampleUsage().targetCpuSeconds() - startCpuSeconds) * 1e6 / result.successCount(),
                    result.failureCount());
        }
    }
}
