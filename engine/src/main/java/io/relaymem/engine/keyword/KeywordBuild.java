package io.relaymem.engine.keyword;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.engine.query.SharedWork;
import io.relaymem.engine.store.BackgroundTask;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.Namespace;
import io.relaymem.engine.store.Pin;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Advances a {@link KeywordIndex} in the background while it lacks more records than one search may add. The searches that need it
 * help, and bring their idle workers. So no text is analyzed twice, and a search's timeout does not stop the build.
 */
public final class KeywordBuild extends BackgroundTask {
    private static final long POLL_INTERVAL_NANOS = 200_000;

    private final KeywordIndexes indexes;
    private @Nullable KeywordView view;
    private volatile @Nullable SharedWork stepWork;
    private volatile int indexedPercent;

    KeywordBuild(MemoryStore memories, long namespace) {
        super(memories, namespace);
        indexes = memories.getKeywordIndexes();
    }

    /** Starts the build if necessary, and helps until it has ended. The caller holds no lock. {@code deadlineCheck} throws to end the wait. */
    public void helpUntilEnded(Consumer<SharedWork> workOffer, Runnable deadlineCheck) {
        schedule();
        do {
            workOffer.accept(this::runBatches);
            runBatches(() -> false);
            checkDeadline(deadlineCheck);
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        } while (isScheduled());
    }

    @Override
    protected boolean prepareStep(long namespace) {
        KeywordView next = new KeywordView(indexes, namespace);
        if (next.isComplete()) {
            next.close();
            return false;
        }
        indexedPercent = (int) (100 * next.countDocuments() / Namespace.getMemoryCount(namespace));
        view = next;
        return true;
    }

    @Override
    protected void runStep(Pin pin) {
        try (KeywordView current = Objects.requireNonNull(view)) {
            current.updateSegments(new long[0], work -> stepWork = work, () -> {});
            pin.getShard().lockRead();
            try {
                current.publishSegments(pin);
            } finally {
                pin.getShard().unlockRead();
            }
        } finally {
            view = null;
            stepWork = null;
        }
    }

    private void runBatches(BooleanSupplier mustYield) {
        SharedWork work = stepWork;
        if (work != null) {
            work.runSteps(mustYield);
        }
    }

    private void checkDeadline(Runnable deadlineCheck) {
        try {
            deadlineCheck.run();
        } catch (RequestException error) {
            throw error.getCode() != ErrorCode.OVERLOADED
                    ? error
                    : new RequestException(
                            ErrorCode.OVERLOADED,
                            "this node is building the namespace's keyword index, which is " + indexedPercent
                                    + "% complete");
        }
    }
}
