package io.relaymem.engine.query;

import io.relaymem.api.RecallRequest;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.Pin;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/** Lets other threads run steps of a {@link SearchScan}, each with its own best records. */
final class SharedSearch {
    private static final ThreadLocal<SearchScan> SCANS = ThreadLocal.withInitial(SearchScan::new);

    private final Pin pin;
    private final RecallRequest.Search request;
    private final MemoryStore memories;
    private final SearchCursor cursor;

    private final HelperGroup helpers = new HelperGroup(this::runSteps);

    /** A score that {@code k} results reach, so no thread needs a record below it. */
    private final AtomicInteger minScore = new AtomicInteger(Integer.MIN_VALUE);

    private final LongArrayList foundRecords = new LongArrayList();

    SharedSearch(Pin pin, RecallRequest.Search request, MemoryStore memories, SearchCursor cursor) {
        this.pin = pin;
        this.request = request;
        this.memories = memories;
        this.cursor = cursor;
    }

    SharedWork getWork() {
        return helpers;
    }

    /** Contributes a thread's lowest score of a result, and returns the highest such score of all threads. */
    int exchangeMinScore(int score) {
        return score <= minScore.get() ? minScore.get() : minScore.accumulateAndGet(score, Math::max);
    }

    /** Waits until no helper uses the pin, and returns their best records. The caller holds no lock, and calls it once. */
    LongArrayList finishSearch() {
        helpers.finishWork();
        return foundRecords;
    }

    private void runSteps(BooleanSupplier mustYield) {
        SearchScan scan = SCANS.get();
        scan.begin(request, memories).setExpiryTimeMs(pin.getExpiryTimeMs());
        scan.joinSearch(this, cursor);
        for (boolean isComplete = false; !isComplete && !mustYield.getAsBoolean(); ) {
            pin.getShard().lockRead();
            try {
                isComplete = scan.runPinnedStep(pin);
            } finally {
                pin.getShard().unlockRead();
            }
            scan.testDeferredRecords();
        }
        addRecords(scan.getResults());
    }

    private synchronized void addRecords(LongArrayList records) {
        foundRecords.addAll(records);
    }
}
