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

    /** The pages that are read ahead together hold no more memories than one full page. */
    private static final int READ_AHEAD_PAGE_SIZE = PAGE_SIZE / READ_AHEAD_COUNT;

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
        pendingNamespaces.add(new PendingNamespace(namespace, requestPage(namespace, READ_AHEAD_PAGE_SIZE, null)));
        exportPending(READ_AHEAD_COUNT);
    }

    void finishExport() {
        exportPending(0);
    }

    private void exportPending(int remainingCount) {
        try {
            while (pendingNamespaces.size() > remainingCount) {
                PendingNamespace namespace = pendingNamespaces.remove();
                Recall page = Futures.waitForResult(namespace.firstPage());
                // A namespace that fits in a full page needs no spool.
                if (page.memories().size() == READ_AHEAD_PAGE_SIZE && page.cursor() != null) {
                    page = Futures.waitForResult(requestPage(namespace.name(), PAGE_SIZE, null));
                }
                exportNamespace(namespace.name(), page);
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
        for (Recall page = firstPage;
                ;
                page = Futures.waitForResult(requestPage(namespace, PAGE_SIZE, page.cursor()))) {
            for (Memory memory : page.memories()) {
                spool.addLine(memory, encodeLine(namespace, memory));
            }
            if (page.cursor() == null) {
                return;
            }
        }
    }

    private CompletableFuture<Recall> requestPage(String namespace, int limit, @Nullable String cursor) {
        return recall.apply(
                namespace,
                Query.list()
                        .withDuplicatesAllowed()
                        .withLimit(limit)
                        .withCursor(cursor)
                        .withAllFields());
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
