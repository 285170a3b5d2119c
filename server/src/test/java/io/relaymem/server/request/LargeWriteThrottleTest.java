package io.relaymem.server.request;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.netty.channel.embedded.EmbeddedChannel;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.parse.RequestKind;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.consensus.request.WriteSubmission;
import io.relaymem.server.reply.PacedOutput;
import io.relaymem.server.reply.ReplyFormat;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Tests the delay of replies on a manual clock, with a replica that applies each write at once. */
class LargeWriteThrottleTest {
    private static final int LARGE_BYTES = 4_000_000;

    private long nowMs;
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final PacedOutput output = new PacedOutput(channel);
    private final ReplyFormat orderedFormat = Reflection.newProxy(ReplyFormat.class, (_, _, _) -> true);
    private final RequestScheduler scheduler = new RequestScheduler(
            Reflection.newProxy(ReplicaPort.class, (_, _, arguments) -> {
                ((WriteSubmission) arguments[0]).complete(new WriteOutcome.Applied(0, 1, 1, 0));
                return null;
            }),
            new ClientBudget(2, 1 << 30),
            new RequestPorts(
                    () -> MILLISECONDS.toNanos(nowMs),
                    Runnable::run,
                    Runnable::run,
                    Runnable::run,
                    new WorkerQueue(1, 1)));
    private final ClientSession session = createSession();
    private final ClientSession otherSession = createSession();

    @AfterEach
    void releaseBuffers() {
        output.flush();
        channel.finishAndReleaseAll();
    }

    @Test
    void delaysNothingWithoutOtherUsers() {
        for (int count = 0; count < 10; count++) {
            sendWrite(otherSession, 1, 100);
            sendWrite(session, 1, LARGE_BYTES);
            assertThat(session.hasOpenReplies()).isFalse();
        }
    }

    @Test
    void limitsTheRateBesideOtherUsersAfterTheFirstWrite() {
        sendContendedWrite();
        assertThat(session.hasOpenReplies()).isFalse();

        for (int count = 0; count < 10; count++) {
            sendContendedWrite();
            while (session.hasOpenReplies()) {
                nowMs++;
                scheduler.executeRequests(0);
            }
        }

        assertThat(nowMs).isBetween(5_500L, 6_500L);
    }

    @Test
    void endsTheDelayWhenAnotherReplyWouldWait() {
        sendContendedWrite();
        sendContendedWrite();
        assertThat(session.hasOpenReplies()).isTrue();

        sendWrite(session, 2, 100);

        assertThat(session.hasOpenReplies()).isFalse();
    }

    private void sendContendedWrite() {
        sendWrite(otherSession, 2, 100);
        sendWrite(session, 1, LARGE_BYTES);
    }

    private void sendWrite(ClientSession sender, int namespaceId, int byteCount) {
        scheduler.acceptRequest(
                new RequestContext(
                        sender,
                        RequestKind.BATCH,
                        BarrierKeys.computeNamespaceHash(new byte[] {(byte) namespaceId}),
                        orderedFormat,
                        byteCount,
                        scheduler.refreshTime(),
                        AccessCheck.UNRESTRICTED),
                new WriteRequest(new byte[] {(byte) namespaceId}, new byte[1], List.of()),
                new byte[byteCount]);
        scheduler.flushSubmissions();
        scheduler.flushCompletions();
        scheduler.executeRequests(0);
    }

    private ClientSession createSession() {
        return new ClientSession(
                scheduler, Reflection.newProxy(ClientSession.Transport.class, (_, _, _) -> false), output);
    }
}
