package io.relaymem.cli.data;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.relaymem.api.Futures;
import io.relaymem.client.Memory;
import io.relaymem.client.MemoryJson;
import io.relaymem.client.Query;
import io.relaymem.client.Recall;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Writes each namespace's memories once each and oldest first, so that an import reproduces their list order. */
final class Exporter {
    /** With memories of the maximum size, a page has about 20 MB. */
    private static final int PAGE_SIZE = 200;

    /** Most namespaces have one page, so reading ahead hides nearly all round trips. */
    private static final int READ_AHEAD_COUNT = 16;

    private record PendingNamespace(String name, CompletableFuture<Recall> firstPage) {}

    private final BiFunction<String, Query, CompletableFuture<Recall>> recall;
    private final LineSink output;
    private final Runnable onMemoryRead;
    private final Deque<PendingNamespace> pendingNamespaces = new ArrayDeque<>();

    Exporter(BiFunction<String, Query, CompletableFuture<Recall>> recall, LineSink output, Runnable onMemoryRead) {
        this.recall = recall;
        this.output = output;
        this.onMemoryRead = onMemoryRead;
    }

    void addNamespace(String namespace) {
        pendingNamespaces.add(new PendingNamespace(namespace, requestPage(namespace, null)));
        exportPending(READ_AHEAD_COUNT);
    }

    void finishExport() {
        exportPending(0);
    }

    private void exportPending(int remainingCount) {
        try {
            while (pendingNamespaces.size() > remainingCount) {
                PendingNamespace namespace = pendingNamespaces.remove();
                exportNamespace(namespace.name(), Futures.waitForResult(namespace.firstPage()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write the export: " + e, e);
        }
    }

    private void exportNamespace(String namespace, Recall firstPage) throws IOException {
        if (firstPage.cursor() == null) {
            for (Memory memory : firstPage.memories().reversed()) {
                output.writeLine(encodeLine(namespace, memory));
            }
            return;
        }
        try (LineSpool spool = new LineSpool()) {
            spoolNamespace(namespace, firstPage, spool);
            spool.writeOldestFirst(output);
        }
    }

    private void spoolNamespace(String namespace, Recall firstPage, LineSpool spool) throws IOException {
        for (Recall page = firstPage; ; page = Futures.waitForResult(requestPage(namespace, page.cursor()))) {
            for (Memory memory : page.memories()) {
                spool.addLine(memory, encodeLine(namespace, memory));
            }
            if (page.cursor() == null) {
                return;
            }
        }
    }

    private CompletableFuture<Recall> requestPage(String namespace, @Nullable String cursor) {
        return recall.apply(
                namespace, Query.list().withLimit(PAGE_SIZE).withCursor(cursor).withAllFields());
    }

    private String encodeLine(String namespace, Memory memory) {
        onMemoryRead.run();
        return JsonNodeFactory.instance
                .objectNode()
                .put("namespace", namespace)
                .setAll(MemoryJson.encodeMemory(memory))
                .toString();
    }
}
