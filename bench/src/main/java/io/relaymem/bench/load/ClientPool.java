package io.relaymem.bench.load;

import io.netty.channel.EventLoop;
import io.relaymem.api.Request;
import io.relaymem.bench.spi.Completion;
import io.relaymem.bench.spi.Driver;
import io.relaymem.bench.spi.DriverOptions;
import io.relaymem.bench.spi.Target;
import io.relaymem.bench.workload.ClientType;
import io.relaymem.bench.workload.Workload;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** The independent clients of one generator thread. Each request goes to a random one. */
record ClientPool(List<Driver> drivers) implements Driver {
    /** Opens the share of the workload's clients that belongs to the thread {@code threadIndex}. */
    static Driver openClients(Target target, Workload workload, EventLoop loop, int threadIndex, int threadCount) {
        boolean plain = workload.client() == ClientType.PLAIN;
        int totalCount = Math.max(threadCount, plain ? workload.plainClientCount() : workload.javaClientCount());
        int firstClient = totalCount * threadIndex / threadCount;
        int clientCount = totalCount * (threadIndex + 1) / threadCount - firstClient;
        int zoneCount = workload.getZoneCount();
        // The plain clients of a zone have one driver, so that they share its buffers.
        int driverCount = plain ? Math.clamp(zoneCount, 1, clientCount) : clientCount;
        List<Driver> drivers = IntStream.range(0, driverCount)
                .mapToObj(index -> {
                    DriverOptions options = new DriverOptions(
                            Math.ceilDiv(workload.connections(), totalCount),
                            workload.pipelineDepth(),
                            workload.probes(),
                            zoneCount == 0 ? DriverOptions.NO_ZONE : (firstClient + index) % zoneCount,
                            workload.javaClientCount() == 0);
                    return switch (workload.client()) {
                        case JAVA -> target.openDriver(loop, options);
                        case API -> target.openApiDriver(loop, options);
                        case PLAIN ->
                            target.openPlainDriver(loop, options, Math.ceilDiv(clientCount - index, driverCount));
                    };
                })
                .toList();
        return drivers.size() == 1 ? drivers.getFirst() : new ClientPool(drivers);
    }

    @Override
    public void submit(Request request, Completion completion) {
        Driver driver = drivers.get(ThreadLocalRandom.current().nextInt(drivers.size()));
        driver.submit(request, completion);
        driver.flush();
    }

    @Override
    public Driver selectBulkDriver() {
        return drivers.getFirst();
    }

    @Override
    public void close() {
        drivers.forEach(Driver::close);
    }
}
