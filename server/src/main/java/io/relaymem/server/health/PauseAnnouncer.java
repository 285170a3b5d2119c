package io.relaymem.server.health;

import com.google.common.util.concurrent.Uninterruptibles;
import io.relaymem.consensus.message.Envelope;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs a task that stops the whole process, once the followers expect that. They then wait for 900 ms instead of 120 before an
 * election. It blocks, so no loop may call it. See journal/reconnection-storms.md.
 */
public final class PauseAnnouncer implements Executor {
    /** Two heartbeats. */
    private static final Duration ANNOUNCEMENT_DURATION = Duration.ofMillis(120);

    private final BooleanSupplier isLeader;
    private final Consumer<Boolean> hintSetter;

    PauseAnnouncer(BooleanSupplier isLeader, Consumer<Boolean> hintSetter) {
        this.isLeader = isLeader;
        this.hintSetter = hintSetter;
    }

    public static PauseAnnouncer createFor(MonitoredReplica replica) {
        return new PauseAnnouncer(
                () -> replica.isLoaded()
                        && replica.getView().leader() == replica.getConfig().nodeId(),
                isSet -> replica.getLoop().execute(() -> replica.setHint(Envelope.PAUSING, isSet)));
    }

    @Override
    public void execute(Runnable pause) {
        if (!isLeader.getAsBoolean()) {
            pause.run();
            return;
        }
        hintSetter.accept(true);
        Uninterruptibles.sleepUninterruptibly(ANNOUNCEMENT_DURATION);
        pause.run();
        hintSetter.accept(false);
    }
}
