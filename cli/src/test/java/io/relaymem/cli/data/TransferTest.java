package io.relaymem.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.api.WriteResult;
import io.relaymem.api.parse.MemoryLine;
import io.relaymem.client.Memory;
import io.relaymem.client.Recall;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Scripts the interleavings of an export or import that a real cluster produces only by chance. */
class TransferTest {
    @Test
    void exportWritesRewrittenMemoriesOnceAndInVersionOrder() {
        // After the first page, the exported "c" and the unread "a" are rewritten, and "c" is returned again.
        Iterator<Recall> pages = List.of(
                        new Recall(3, "cursor", List.of(createMemory("c", 3))),
                        new Recall(5, null, List.of(createMemory("b", 2), createMemory("c", 4), createMemory("a", 5))))
                .iterator();
        List<String> lines = new ArrayList<>();
        Exporter exporter =
                new Exporter((_, _) -> CompletableFuture.completedFuture(pages.next()), lines::add, () -> {});

        exporter.addNamespace("n");
        exporter.finishExport();

        assertThat(lines).hasSize(3);
        assertThat(String.join("\n", lines)).containsSubsequence("b@2", "c@4", "a@5");
    }

    @Test
    void importRepeatsTheWritesFromTheFirstOneOutOfOrder() {
        Iterator<Long> indexes = List.of(11L, 10L, 12L, 13L, 14L).iterator();
        Importer importer = new Importer(
                (_, _, _) -> CompletableFuture.completedFuture(new WriteResult(1, indexes.next(), 1)), false, 0);
        addLines(importer, 3);

        assertThat(importer.finishImport()).isEqualTo(new Importer.Summary(3, 0, 0));
        assertThat(indexes).isExhausted();
    }

    @Test
    void importNamesTheLineOfAFailedWrite() {
        Importer importer = new Importer(
                (_, _, _) -> CompletableFuture.failedFuture(new RequestException(ErrorCode.MEMORY_FULL, "full")),
                false,
                0);
        addLines(importer, 2);

        assertThatThrownBy(importer::finishImport).hasMessageStartingWith("line 1: MEMORY_FULL");
    }

    @Test
    void rerunAfterEvictionRepeatsNoWrite(@TempDir Path directory) throws IOException {
        List<String> appliedIds = new ArrayList<>();
        Importer.Writer writer = (_, requestId, _) -> {
            if (appliedIds.contains(requestId)) {
                return CompletableFuture.failedFuture(new RequestException(ErrorCode.REQUEST_ID_EXPIRED, "evicted"));
            }
            appliedIds.add(requestId);
            return CompletableFuture.completedFuture(new WriteResult(1, appliedIds.size(), 1));
        };

        for (int run = 0; run < 2; run++) {
            Importer importer = new Importer(writer, false, 0);
            ImportCheckpoint checkpoint =
                    new ImportCheckpoint(directory, "", new ClusterIds(_ -> 0, _ -> "id"), _ -> {});
            importer.useCheckpoint(checkpoint);
            if (run > 0) {
                importer.resumeImport(checkpoint.getInterruptedWindow(), _ -> 0);
            }
            addLines(importer, 1);
            importer.finishImport();
        }

        assertThat(appliedIds).hasSize(1);
    }

    private static void addLines(Importer importer, int lineCount) {
        for (int lineNumber = 1; lineNumber <= lineCount; lineNumber++) {
            String json = "{\"namespace\":\"n\",\"id\":\"m" + lineNumber + "\",\"text\":\"t\"}";
            importer.addLine(MemoryLine.parseLine(json.getBytes(UTF_8), 1, null), lineNumber);
        }
    }

    private static Memory createMemory(String id, long version) {
        return new Memory(id, version, id + "@" + version, List.of(), null, null, null, null, null, null);
    }
}
