package io.relaymem.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.netty.channel.EventLoop;
import io.relaymem.bench.spi.Driver;
import io.relaymem.bench.spi.DriverOptions;
import io.relaymem.bench.spi.Target;
import io.relaymem.bench.workload.Action;
import io.relaymem.bench.workload.Workload;
import io.relaymem.bench.workload.Workloads;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientPoolTest {
    @ParameterizedTest
    @CsvSource({"java, 1", "java, 7", "plain, 1", "plain, 7"})
    void fleetShareHasEquallyManyClientsInEachZone(String client, int threadCount) {
        Workload workload = Workloads.loadWorkload("fleet-share", Map.of("client", client), null);
        CountingTarget target = new CountingTarget(HashMultiset.create());

        for (int threadIndex = 0; threadIndex < threadCount; threadIndex++) {
            ClientPool.openClients(target, workload, null, threadIndex, threadCount);
        }

        assertThat(target.clientZones().elementSet()).containsExactlyInAnyOrder(0, 1, 2);
        assertThat(target.clientZones().entrySet())
                .map(Multiset.Entry::getCount)
                .containsOnly(64);
    }

    private record CountingTarget(Multiset<Integer> clientZones) implements Target {
        @Override
        public Driver openDriver(EventLoop loop, DriverOptions driverOptions) {
            return openPlainDriver(loop, driverOptions, 1);
        }

        @Override
        public Driver openPlainDriver(EventLoop loop, DriverOptions driverOptions, int clientCount) {
            clientZones.add(driverOptions.zoneIndex(), clientCount);
            return new ClientPool(List.of());
        }

        @Override
        public String getName() {
            return "counting";
        }

        @Override
        public List<Long> getProcessIds() {
            return List.of();
        }

        @Override
        public String applyAction(Action action) {
            return action.name();
        }

        @Override
        public void close() {}
    }
}
