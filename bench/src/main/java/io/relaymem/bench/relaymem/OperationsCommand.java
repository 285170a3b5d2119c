package io.relaymem.bench.relaymem;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.option.OptionChecks;
import io.relaymem.api.Limits;
import io.relaymem.api.cluster.Phase;
import io.relaymem.bench.BenchException;
import io.relaymem.bench.measure.ResourceMonitor;
import io.relaymem.bench.relaymem.OperationRequests.InputSize;
import io.relaymem.bench.relaymem.OperationRequests.Kind;
import io.relaymem.bench.spi.Driver;
import io.relaymem.bench.spi.DriverOptions;
import io.relaymem.bench.spi.Target;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.process.LaunchOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench-operations} command. */
@Command(
        name = "bench-operations",
        description = "Time each operation by itself on a temporary cluster, for every combination of the options.")
public final class OperationsCommand implements Runnable {
    private static final int MAX_CONNECTION_COUNT = 1_000;
    private static final int MAX_SECONDS = 600;

    /** Whether clients and nodes use TLS. */
    enum Transport {
        TCP,
        TLS
    }

    @Option(names = "--dimensions", split = ",", paramLabel = "N", description = "Default: 64,1536.")
    private List<Integer> dimensions = List.of(Limits.DEFAULT_DIMENSION, 1_536);

    @Option(names = "--transports", split = ",", paramLabel = "tcp|tls", description = "Default: both.")
    private List<Transport> transports = List.of(Transport.values());

    @Option(names = "--protocols", split = ",", paramLabel = "resp|http", description = "Default: both.")
    private List<ClientProtocol> protocols = List.of(ClientProtocol.values());

    @Option(names = "--connections", split = ",", paramLabel = "N", description = "Default: 10,1000.")
    private List<Integer> connectionCounts = List.of(10, MAX_CONNECTION_COUNT);

    @Option(names = "--inputs", split = ",", paramLabel = "small|large", description = "Default: both.")
    private List<InputSize> inputSizes = List.of(InputSize.values());

    @Option(
            names = "--operations",
            split = ",",
            paramLabel = "NAME",
            description = "Default: ${COMPLETION-CANDIDATES}.")
    private List<Kind> kinds = List.of(Kind.values());

    @Option(
            names = "--duration",
            paramLabel = "S",
            description = "Seconds to warm up, and then to measure, each combination. Default: 1.")
    private int durationSeconds = 1;

    @Option(
            names = "--build",
            paramLabel = "D",
            description = "Run the nodes of the checkout or unpacked archive in this directory. Default: this build's.")
    private @Nullable Path buildDirectory;

    @Spec
    private @Nullable CommandSpec spec;

    @Override
    public void run() {
        CommandLine commandLine = getCommandLine();
        dimensions.forEach(dimension ->
                OptionChecks.requireRange(commandLine, "--dimensions", dimension, 1, Limits.MAX_DIMENSION));
        connectionCounts.forEach(
                count -> OptionChecks.requireRange(commandLine, "--connections", count, 1, MAX_CONNECTION_COUNT));
        OptionChecks.requireRange(commandLine, "--duration", durationSeconds, 1, MAX_SECONDS);
        LaunchOptions launch = new LaunchOptions(
                buildDirectory == null ? null : ExternalBuild.findLauncher(buildDirectory), List.of());
        printLine("dimension transport protocol connections input operation        requests/s  node CPU us  failed");
        for (int dimension : dimensions) {
            transports.forEach(transport -> measureCluster(launch, dimension, transport));
        }
    }

    private void measureCluster(LaunchOptions launch, int dimension, Transport transport) {
        ClusterOptions options = ClusterOptions.builder()
                .basePort(FreePorts.findBasePort())
                .phase(Phase.RAFT)
                .dimension(dimension)
                .maxMemoryBytes(OperationRequests.MAX_DATA_BYTES)
                .tls(transport == Transport.TLS)
                .build();
        try (ClusterTarget target =
                ClusterTarget.startCluster(ClusterTarget.createDirectory(), options, launch, ClientProtocol.RESP)) {
            for (ClientProtocol protocol : protocols) {
                connectionCounts.forEach(count -> measureMode(target, new Mode(dimension, transport, protocol, count)));
            }
        }
    }

    private void measureMode(ClusterTarget target, Mode mode) {
        EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
        try {
            int pipelineDepth = MAX_CONNECTION_COUNT / mode.connectionCount;
            Driver driver = target.openPipelinedDriver(
                    loops.next(),
                    mode.protocol,
                    new DriverOptions(mode.connectionCount, pipelineDepth, /* probes= */ true),
                    /* decodeMemories= */ false);
            inputSizes.forEach(inputSize -> measureKinds(target, mode, loops.next(), driver, inputSize));
            loops.execute(driver::close);
        } finally {
            var _ = loops.shutdownGracefully();
        }
    }

    private void measureKinds(Target target, Mode mode, EventLoop loop, Driver driver, InputSize inputSize) {
        OperationRequests requests = new OperationRequests(inputSize, mode.dimension);
        BiFunction<Kind, Integer, OperationRun> runs = (kind, seconds) -> new OperationRun(
                loop, driver, number -> requests.createRequest(kind, number), Duration.ofSeconds(seconds));
        ResourceMonitor monitor = new ResourceMonitor(target::getProcessIds);
        int concurrency = inputSize == InputSize.LARGE ? 100 : 1_000;
        long failureCount = runs.apply(Kind.REMEMBER, 0)
                .sendRequests(concurrency, OperationRequests.MEMORY_COUNT)
                .failureCount();
        if (failureCount > 0) {
            throw new BenchException(failureCount + " writes failed while loading the memories for " + mode);
        }
        for (Kind kind : EnumSet.copyOf(kinds)) {
            // The first run is the warm-up.
            runs.apply(kind, durationSeconds).sendRequests(concurrency, 0);
            double startCpuSeconds = monitor.readCpuSecondsWithoutCompilers();
            OperationRun.Result result = runs.apply(kind, durationSeconds).sendRequests(concurrency, 0);
            printLine(String.format(
                    Locale.ROOT,
                    "%9d %-9s %-8s %11d %-5s %-15s %,11.0f %,12.1f %7d",
                    mode.dimension,
                    mode.transport,
                    mode.protocol,
                    mode.connectionCount,
                    inputSize,
                    kind,
                    result.successCount() * 1e9 / result.elapsedNanos(),
                    (monitor.readCpuSecondsWithoutCompilers() - startCpuSeconds) * 1e6 / result.successCount(),
                    result.failureCount()));
        }
    }

    private void printLine(String line) {
        getCommandLine().getOut().println(line);
        getCommandLine().getOut().flush();
    }

    private CommandLine getCommandLine() {
        return Objects.requireNonNull(spec).commandLine();
    }

    private record Mode(int dimension, Transport transport, ClientProtocol protocol, int connectionCount) {}
}
