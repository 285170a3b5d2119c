package io.relaymem.bench.relaymem;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.bench.relaymem.OperationRequests.InputSize;
import io.relaymem.bench.relaymem.OperationRequests.Kind;
import io.relaymem.bench.spi.Driver;
import io.relaymem.bench.spi.DriverOptions;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.process.LaunchOptions;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Sends the requests of {@code bench-operations} through each driver to a cluster with TLS. */
class OperationRequestsTest {
    private static final int DIMENSION = 1_536;
    private static final int REQUEST_COUNT = 60;

    private static ClusterTarget target;

    private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    private final OperationRequests requests = new OperationRequests(InputSize.LARGE, DIMENSION);

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        ClusterOptions options = ClusterOptions.builder()
                .nodeCount(3)
                .basePort(FreePorts.findBasePort())
                .dimension(DIMENSION)
                .tls(true)
                .build();
        target = ClusterTarget.startCluster(directory, options, LaunchOptions.DEFAULTS, ClientProtocol.RESP);
    }

    @AfterAll
    static void stopCluster() {
        target.close();
    }

    @AfterEach
    void stopLoop() {
        var _ = loops.shutdownGracefully();
    }

    @ParameterizedTest
    @EnumSource
    void everyOperationSucceeds(ClientProtocol protocol) {
        DriverOptions options = new DriverOptions(1, 2, /* probes= */ true);
        assertRequestsSucceed(
                target.openPipelinedDriver(loops.next(), protocol, options, /* decodeMemories= */ false),
                Kind.values());
    }

    @Test
    void plainClientsUseTls() {
        assertRequestsSucceed(
                target.openPlainDriver(loops.next(), new DriverOptions(1, 1, /* probes= */ false), 2),
                Kind.REMEMBER,
                Kind.LIST);
    }

    private void assertRequestsSucceed(Driver driver, Kind... kinds) {
        for (Kind kind : kinds) {
            OperationRun run = new OperationRun(
                    loops.next(), driver, number -> requests.createRequest(kind, number), Duration.ZERO);

            assertThat(run.sendRequests(1, REQUEST_COUNT).successCount())
                    .as(kind.name())
                    .isEqualTo(REQUEST_COUNT);
        }
        loops.execute(driver::close);
    }
}
