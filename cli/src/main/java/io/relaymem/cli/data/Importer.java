package io.relaymem.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.Futures;
import io.relaymem.api.MemoryTimes;
import io.relaymem.api.Operation;
import io.relaymem.api.RequestException;
import io.relaymem.api.RequestIds;
import io.relaymem.api.WriteResult;
import io.relaymem.api.parse.MemoryLine;
import io.relaymem.client.Change;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Writes memories so that, within a namespace, their versions increase in the order of their lines. A batch would give
 * them one version and so lose their list order. The importer instead sends a window of single writes at once, and
 * repeats those that a retry has put out of order. A resumed import sends the interrupted window with the same request ids.
 */
final class Importer {
    private static final int MAX_WINDOW_COUNT = 1_000;
    private static final int MAX_WINDOW_BYTES = 2 << 20;

    /** The numbers of lines by outcome. */
    record Summary(long imported, long existing, long expired) {}

    /** {@code ifVersion} is the condition of the next attempt. */
    private record Write(long lineNumber, String namespace, MemoryLine line, long ifVersion, boolean isExpired) {
        /** A repeat only restores the order. Its condition fails after any other write to the memory. */
        boolean isRepeat() {
            return ifVersion > 0;
        }
    }

    /** What a rerun does with a line that may have been stored and then forgotten or replaced, or never stored. */
    enum UnknownOutcomePolicy {
        FAIL,
        STORE,
        SKIP
    }

    /** Sends one write. */
    interface Writer {
        CompletableFuture<WriteResult> sendWrite(String namespace, String requestId, Change change);
    }

    private final Writer writer;
    private final boolean overwrite;
    private final long nowMs;
    private final Set<List<String>> windowKeys = new HashSet<>();

    /** A result at or before this index is the stored result of the interrupted import's write. */
    private final Map<String, Long> resumeIndexByNamespace = new HashMap<>();

    /** See {@link ImportWindow#outcomes}. */
    private final Map<Long, Long> windowOutcomes = new HashMap<>();

    private UnknownOutcomePolicy unknownOutcomePolicy = UnknownOutcomePolicy.FAIL;
    private BiPredicate<String, String> memoryExists = (_, _) -> false;
    private Predicate<ImportWindow> saveWindow = _ -> false;
    private ToLongFunction<String> fetchIndex = _ -> 0;
    private @Nullable ImportWindow interruptedWindow;
    private List<Write> window = new ArrayList<>();
    private long windowBytes;
    private long lineCount;
    private long existingCount;
    private long expiredCount;

    /** A line whose expiry time is at most {@code nowMs} is not stored. */
    Importer(Writer writer, boolean overwrite, long nowMs) {
        this.writer = writer;
        this.overwrite = overwrite;
        this.nowMs = nowMs;
    }

    void useCheckpoint(ImportCheckpoint checkpoint) {
        saveWindow = checkpoint::saveWindow;
    }

    /** Omits the lines before {@code window}. {@code fetchIndex} returns the index of a linearizable recall in a namespace. */
    void resumeImport(ImportWindow window, ToLongFunction<String> fetchIndex) {
        this.fetchIndex = fetchIndex;
        interruptedWindow = window;
    }

    /** {@code memoryExists} takes a namespace and an id. */
    void setUnknownOutcomePolicy(UnknownOutcomePolicy policy, BiPredicate<String, String> memoryExists) {
        unknownOutcomePolicy = policy;
        this.memoryExists = memoryExists;
    }

    void addLine(MemoryLine line, long lineNumber) {
        lineCount++;
        long expiresAtMs = line.memory().times().expiresAtMs();
        long expiredUntilMs = interruptedWindow != null && interruptedWindow.containsLine(lineNumber)
                ? interruptedWindow.expiredUntilMs()
                : nowMs;
        boolean isExpired = expiresAtMs != MemoryTimes.NOT_GIVEN && expiresAtMs <= expiredUntilMs;
        String namespace = new String(line.namespace(), UTF_8);
        Write write = new Write(lineNumber, namespace, line, overwrite ? Operation.ANY_VERSION : 0, isExpired);
        boolean isSettled = interruptedWindow != null && lineNumber < interruptedWindow.firstLine();
        if (isExpired) {
            expiredCount++;
        } else if (isSettled) {
            existingCount++;
        }
        if (isSettled || (isExpired && !overwrite)) {
            return;
        }
        if (interruptedWindow != null && lineNumber > interruptedWindow.lastLine()) {
            flushWindow();
            interruptedWindow = null;
        }
        List<String> key = List.of(namespace, new String(line.memory().id(), UTF_8));
        // The writes of a window can apply in any order, so it holds one line for each memory.
        if (windowKeys.contains(key)) {
            flushWindow();
        }
        windowKeys.add(key);
        window.add(write);
        windowBytes += line.estimateBytes();
        if (window.size() == MAX_WINDOW_COUNT || windowBytes >= MAX_WINDOW_BYTES) {
            flushWindow();
        }
    }

    Summary finishImport() {
        flushWindow();
        return new Summary(lineCount - existingCount - expiredCount, existingCount, expiredCount);
    }

    /** An interrupted window is sent whole, because the order is checked only among the writes that are sent together. */
    void flushEarly() {
        if (interruptedWindow == null
                || (!window.isEmpty() && window.getLast().lineNumber() >= interruptedWindow.lastLine())) {
            flushWindow();
        }
    }

    /** Each round settles at least the first write of each namespace. */
    private void flushWindow() {
        if (window.isEmpty()) {
            return;
        }
        ImportWindow idSource = interruptedWindow != null
                ? interruptedWindow
                : ImportWindow.createWindow(
                        window.getFirst().lineNumber(), window.getLast().lineNumber(), nowMs);
        long lastLine = window.getLast().lineNumber();
        windowOutcomes.clear();
        windowOutcomes.putAll(idSource.outcomes());
        // The rejected lines are about to be sent again.
        windowOutcomes.values().removeIf(outcome -> outcome == ImportWindow.REJECTED);
        boolean isResumable = saveWindow.test(idSource.withOutcomes(windowOutcomes)) || interruptedWindow != null;
        if (interruptedWindow != null) {
            window.forEach(write -> resumeIndexByNamespace.computeIfAbsent(write.namespace(), fetchIndex::applyAsLong));
        }
        while (!window.isEmpty()) {
            window = sendWrites(window, idSource, isResumable);
        }
        var _ = saveWindow.test(ImportWindow.createEmptyWindow(lastLine));
        windowKeys.clear();
        windowBytes = 0;
    }

    /** Returns the writes to repeat: in each namespace, those from the first that overtook its predecessor. */
    private List<Write> sendWrites(List<Write> writes, ImportWindow idSource, boolean isResumable) {
        List<CompletableFuture<WriteResult>> results = new ArrayList<>();
        writes.forEach(write -> results.add(
                sendWrite(write, idSource.deriveRequestId(write.lineNumber(), write.ifVersion(), write.isExpired()))));
        List<Long> unknownLines =
                interruptedWindow == null ? List.of() : replaceEvictedResults(writes, results, idSource);
        for (int i = 0; i < writes.size(); i++) {
            recordOutcome(writes.get(i), results.get(i));
        }
        if (results.stream().map(Importer::waitForErrorCode).anyMatch(Importer::isFailure)) {
            var _ = saveWindow.test(idSource.withOutcomes(windowOutcomes));
        }
        if (!unknownLines.isEmpty()) {
            throw new IllegalStateException(
                    "the cluster no longer knows whether the interrupted import stored %d of the lines %d to %d. Run the import again with --resume and --unknown-outcome=store, which undoes any later forget or update of them, or with --unknown-outcome=skip, which omits them"
                            .formatted(unknownLines.size(), unknownLines.getFirst(), unknownLines.getLast()));
        }
        Map<String, Long> lastIndexByNamespace = new HashMap<>();
        List<Write> repeats = new ArrayList<>();
        for (int i = 0; i < writes.size(); i++) {
            Write write = writes.get(i);
            WriteResult result;
            try {
                result = waitForResult(write, results.get(i));
            } catch (RequestException e) {
                // A checkpoint after the earlier lines is right only if they need no repeat, and no later line is an
                // earlier run's.
                boolean canTruncate = repeats.isEmpty() && !write.isRepeat() && interruptedWindow == null;
                if (e.getCode().isStorageLimit() && !overwrite && (canTruncate || !isResumable)) {
                    var _ = saveWindow.test(ImportWindow.createEmptyWindow(write.lineNumber() - 1));
                    undoWrites(writes.subList(i, writes.size()), results.subList(i, writes.size()));
                }
                throw e;
            }
            if (write.isExpired()) {
                continue;
            }
            if (result == null) {
                existingCount++;
            } else if (result.index() > lastIndexByNamespace.getOrDefault(write.namespace(), 0L)) {
                lastIndexByNamespace.put(write.namespace(), result.index());
                existingCount += result.index() <= resumeIndexByNamespace.getOrDefault(write.namespace(), 0L) ? 1 : 0;
            } else {
                lastIndexByNamespace.put(write.namespace(), Long.MAX_VALUE);
                repeats.add(new Write(write.lineNumber(), write.namespace(), write.line(), result.index(), false));
            }
        }
        return repeats;
    }

    private CompletableFuture<WriteResult> sendWrite(Write write, String requestId) {
        return writer.sendWrite(write.namespace(), requestId, createChange(write));
    }

    /** Replaces each {@code REQUEST_ID_EXPIRED} in {@code results}, and returns the numbers of the lines for which that is unsafe. */
    private List<Long> replaceEvictedResults(
            List<Write> writes, List<CompletableFuture<WriteResult>> results, ImportWindow interrupted) {
        List<Long> unknownLines = new ArrayList<>();
        for (int i = 0; i < writes.size(); i++) {
            Write write = writes.get(i);
            if (waitForErrorCode(results.get(i)) != ErrorCode.REQUEST_ID_EXPIRED) {
                continue;
            }
            Long outcome = interrupted.outcomes().get(write.lineNumber());
            if (outcome == null && !write.isRepeat()) {
                outcome = assumeOutcome(write);
            }
            if (write.isRepeat() || (outcome != null && outcome == ImportWindow.REJECTED)) {
                results.set(i, sendWrite(write, RequestIds.generateId()));
            } else if (outcome == null) {
                unknownLines.add(write.lineNumber());
            } else if (outcome == ImportWindow.KEPT) {
                results.set(
                        i,
                        CompletableFuture.failedFuture(
                                new RequestException(ErrorCode.VERSION_MISMATCH, "the line is not stored again")));
            } else {
                results.set(i, CompletableFuture.completedFuture(new WriteResult(0, outcome, 1)));
            }
        }
        return unknownLines;
    }

    private @Nullable Long assumeOutcome(Write write) {
        return switch (unknownOutcomePolicy) {
            case STORE -> ImportWindow.REJECTED;
            case SKIP -> ImportWindow.KEPT;
            case FAIL ->
                !overwrite
                                && memoryExists.test(
                                        write.namespace(),
                                        new String(write.line().memory().id(), UTF_8))
                        ? Long.valueOf(ImportWindow.KEPT)
                        : null;
        };
    }

    private void recordOutcome(Write write, CompletableFuture<WriteResult> result) {
        if (write.isRepeat()) {
            return;
        }
        ErrorCode code = waitForErrorCode(result);
        if (code == null) {
            windowOutcomes.put(write.lineNumber(), result.join().index());
        } else if (code == ErrorCode.VERSION_MISMATCH) {
            windowOutcomes.put(write.lineNumber(), ImportWindow.KEPT);
        } else if (code.isStorageLimit()) {
            windowOutcomes.put(write.lineNumber(), ImportWindow.REJECTED);
        }
    }

    private static boolean isFailure(@Nullable ErrorCode code) {
        return code != null && code != ErrorCode.VERSION_MISMATCH;
    }

    /** Returns null if the write succeeds. */
    private static @Nullable ErrorCode waitForErrorCode(CompletableFuture<WriteResult> result) {
        try {
            Futures.waitForResult(result);
            return null;
        } catch (RequestException e) {
            return e.getCode();
        }
    }

    /** Deletes the memories that {@code writes} created. A new import would otherwise store a failed line after them. */
    private void undoWrites(List<Write> writes, List<CompletableFuture<WriteResult>> results) {
        CompletableFuture<?>[] forgets = new CompletableFuture<?>[writes.size()];
        for (int i = 0; i < forgets.length; i++) {
            Write write = writes.get(i);
            forgets[i] = results.get(i)
                    .thenCompose(result -> writer.sendWrite(
                            write.namespace(),
                            RequestIds.generateId(),
                            createForget(write).ifVersion(result.index())));
        }
        CompletableFuture.allOf(forgets).exceptionally(_ -> null).join();
    }

    private static Change createForget(Write write) {
        return Change.forget(new String(write.line().memory().id(), UTF_8));
    }

    /** Returns null if the write's condition failed. */
    private static @Nullable WriteResult waitForResult(Write write, CompletableFuture<WriteResult> result) {
        try {
            return Futures.waitForResult(result);
        } catch (RequestException failure) {
            if (failure.getCode() == ErrorCode.VERSION_MISMATCH) {
                return null;
            }
            throw new RequestException(
                    failure.getCode(),
                    "line %d: %s: %s; the earlier lines are stored, and --resume continues the import"
                            .formatted(write.lineNumber(), failure.getCode(), failure.getMessage()));
        }
    }

    private static Change createChange(Write write) {
        if (write.isExpired()) {
            return createForget(write);
        }
        Change change = Change.copyOf(write.line().memory());
        return write.ifVersion() == Operation.ANY_VERSION ? change : change.ifVersion(write.ifVersion());
    }
}
