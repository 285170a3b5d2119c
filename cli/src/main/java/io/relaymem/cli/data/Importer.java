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
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Writes memories so that, within a namespace, their versions increase in the order of their lines. A batch would give
 * them one version and so lose their list order. The importer instead sends a window of single writes at once, and
 * repeats those that a retry has put out of order. A rerun sends the interrupted window with the same request ids.
 */
final class Importer {
    private static final int MAX_WINDOW_COUNT = 1_000;
    private static final int MAX_WINDOW_BYTES = 2 << 20;

    /** The numbers of lines by outcome. */
    record Summary(long imported, long existing, long expired) {}

    /** {@code ifVersion} is the condition of the next attempt. */
    private record Write(long lineNumber, String namespace, MemoryLine line, long ifVersion, boolean isExpired) {}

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

    /** {@code fetchIndex} returns the index of a linearizable recall in a namespace. */
    void useCheckpoint(ImportCheckpoint checkpoint, ToLongFunction<String> fetchIndex) {
        this.fetchIndex = fetchIndex;
        saveWindow = checkpoint::saveWindow;
        interruptedWindow = checkpoint.getInterruptedWindow();
    }

    void addLine(MemoryLine line, long lineNumber) {
        lineCount++;
        long expiresAtMs = line.memory().times().expiresAtMs();
        long expiredUntilMs = interruptedWindow != null && interruptedWindow.containsLine(lineNumber)
                ? interruptedWindow.expiredUntilMs()
                : nowMs;
        boolean isExpired = expiresAtMs != MemoryTimes.NOT_GIVEN && expiresAtMs <= expiredUntilMs;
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
        String namespace = new String(line.namespace(), UTF_8);
        List<String> key = List.of(namespace, new String(line.memory().id(), UTF_8));
        // The writes of a window can apply in any order, so it holds one line for each memory.
        if (windowKeys.contains(key)) {
            flushWindow();
        }
        windowKeys.add(key);
        window.add(new Write(lineNumber, namespace, line, overwrite ? Operation.ANY_VERSION : 0, isExpired));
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
        boolean isResumable = interruptedWindow != null || saveWindow.test(idSource);
        if (interruptedWindow != null) {
            window.forEach(write -> resumeIndexByNamespace.computeIfAbsent(write.namespace(), fetchIndex::applyAsLong));
        }
        while (!window.isEmpty()) {
            window = sendWrites(window, idSource, isResumable);
        }
        windowKeys.clear();
        windowBytes = 0;
    }

    /** Returns the writes to repeat: in each namespace, those from the first that overtook its predecessor. */
    private List<Write> sendWrites(List<Write> writes, ImportWindow idSource, boolean isResumable) {
        List<CompletableFuture<WriteResult>> results =
                writes.stream().map(write -> sendWrite(write, idSource)).toList();
        Map<String, Long> lastIndexByNamespace = new HashMap<>();
        List<Write> repeats = new ArrayList<>();
        for (int i = 0; i < writes.size(); i++) {
            Write write = writes.get(i);
            WriteResult result;
            try {
                result = waitForResult(write, results.get(i));
            } catch (RequestException e) {
                if (e.getCode() == ErrorCode.MEMORY_FULL && !isResumable && !overwrite) {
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

    /** If the cluster no longer knows whether an interrupted write was applied, the line is kept rather than lost. */
    private CompletableFuture<WriteResult> sendWrite(Write write, ImportWindow idSource) {
        String requestId = idSource.deriveRequestId(write.lineNumber(), write.ifVersion(), write.isExpired());
        CompletableFuture<WriteResult> result = writer.sendWrite(write.namespace(), requestId, createChange(write));
        if (interruptedWindow == null) {
            return result;
        }
        return result.exceptionallyCompose(
                failure -> failure instanceof RequestException e && e.getCode() == ErrorCode.REQUEST_ID_EXPIRED
                        ? writer.sendWrite(write.namespace(), RequestIds.generateId(), createChange(write))
                        : result);
    }

    /** Deletes the memories that {@code writes} created. A rerun would otherwise store a failed line after them. */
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
                    "line %d: %s: %s; the earlier lines are stored, and the import can be run again"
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
