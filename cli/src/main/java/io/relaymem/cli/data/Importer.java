package io.relaymem.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.Futures;
import io.relaymem.api.MemoryTimes;
import io.relaymem.api.Operation;
import io.relaymem.api.RequestException;
import io.relaymem.api.WriteResult;
import io.relaymem.api.parse.MemoryLine;
import io.relaymem.client.Change;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Writes memories so that, within a namespace, their versions increase in the order of their lines. A batch would give
 * them one version and so lose their list order. The importer instead sends a window of single writes at once, and
 * repeats those that a retry has put out of order.
 */
final class Importer {
    private static final int MAX_WINDOW_COUNT = 1_000;
    private static final int MAX_WINDOW_BYTES = 2 << 20;

    /** The numbers of lines by outcome. */
    record Summary(long imported, long existing, long expired) {}

    /** {@code ifVersion} is the condition of the next attempt. */
    private record Write(long lineNumber, String namespace, MemoryLine line, long ifVersion) {}

    private final BiFunction<String, Change, CompletableFuture<WriteResult>> writer;
    private final boolean overwrite;
    private List<Write> window = new ArrayList<>();
    private long windowBytes;
    private long lineCount;
    private long existingCount;
    private long expiredCount;

    Importer(BiFunction<String, Change, CompletableFuture<WriteResult>> writer, boolean overwrite) {
        this.writer = writer;
        this.overwrite = overwrite;
    }

    void addLine(MemoryLine line, long lineNumber) {
        lineCount++;
        long expiresAtMs = line.memory().times().expiresAtMs();
        if (expiresAtMs != MemoryTimes.NOT_GIVEN && expiresAtMs <= System.currentTimeMillis()) {
            expiredCount++;
            return;
        }
        window.add(new Write(
                lineNumber, new String(line.namespace(), UTF_8), line, overwrite ? Operation.ANY_VERSION : 0));
        windowBytes += line.estimateBytes();
        if (window.size() == MAX_WINDOW_COUNT || windowBytes >= MAX_WINDOW_BYTES) {
            flushWindow();
        }
    }

    Summary finishImport() {
        flushWindow();
        return new Summary(lineCount - existingCount - expiredCount, existingCount, expiredCount);
    }

    /** Each round settles at least the first write of each namespace. */
    private void flushWindow() {
        while (!window.isEmpty()) {
            window = sendWrites(window);
        }
        windowBytes = 0;
    }

    /** Returns the writes to repeat: in each namespace, those from the first that overtook its predecessor. */
    private List<Write> sendWrites(List<Write> writes) {
        List<CompletableFuture<WriteResult>> results = writes.stream()
                .map(write -> writer.apply(write.namespace(), createChange(write)))
                .toList();
        Map<String, Long> lastIndexByNamespace = new HashMap<>();
        List<Write> repeats = new ArrayList<>();
        for (int i = 0; i < writes.size(); i++) {
            Write write = writes.get(i);
            WriteResult result = waitForResult(write, results.get(i));
            if (result == null) {
                existingCount++;
            } else if (result.index() > lastIndexByNamespace.getOrDefault(write.namespace(), 0L)) {
                lastIndexByNamespace.put(write.namespace(), result.index());
            } else {
                lastIndexByNamespace.put(write.namespace(), Long.MAX_VALUE);
                repeats.add(
                        overwrite
                                ? write
                                : new Write(write.lineNumber(), write.namespace(), write.line(), result.index()));
            }
        }
        return repeats;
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
        Change change = Change.copyOf(write.line().memory());
        return write.ifVersion() == Operation.ANY_VERSION ? change : change.ifVersion(write.ifVersion());
    }
}
