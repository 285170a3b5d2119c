package io.relaymem.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.epoll.EpollSocketChannelConfig;
import io.relaymem.server.testing.Conditions;
import io.relaymem.server.testing.SocketClient;
import io.relaymem.server.testing.TestConfigs;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class KeepAliveTest {
    @Test
    void acceptedConnectionDetectsAVanishedHostWithinTwoMinutes() throws Exception {
        CompletableFuture<Integer> timeoutSeconds = new CompletableFuture<>();
        IoLoop loop = new IoLoop("keep-alive-test", timeoutSeconds::completeExceptionally);
        loop.start(() -> Long.MAX_VALUE);
        int port = TestConfigs.findFreePort();
        Sockets.bindListener("test", Sockets.resolveAddress("127.0.0.1", port), List.of(loop), channel -> {
            EpollSocketChannelConfig config = (EpollSocketChannelConfig) channel.config();
            timeoutSeconds.complete(
                    config.isKeepAlive()
                            ? config.getTcpKeepIdle() + config.getTcpKeepIntvl() * config.getTcpKeepCnt()
                            : Integer.MAX_VALUE);
        });
        try (SocketClient _ = new SocketClient(port)) {
            assertThat(timeoutSeconds).succeedsWithin(Conditions.TIMEOUT).isEqualTo(120);
        } finally {
            loop.stop();
        }
    }
}
