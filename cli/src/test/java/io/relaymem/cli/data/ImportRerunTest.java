package io.relaymem.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.api.WriteResult;
import io.relaymem.api.parse.MemoryLine;
import io.relaymem.cli.data.Importer.UnknownOutcomePolicy;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Resumed imports on a scripted cluster that evicts every result at once. Each line has its own namespace. */
class ImportRerunTest {
    private final Set<String> usedRequestIds = new HashSet<>();
    private final Set<String> storedNamespaces = new HashSet<>();
    private final Set<String> writtenNamespaces = new HashSet<>();
    private UnknownOutcomePolicy policy = UnknownOutcomePolicy.FAIL;
    private Map<String, ErrorCode> errorsByNamespace = Map.of();
    private boolean overwrite;
    private boolean resume;

    /** The first character of a namespace is the first slot of its cluster. */
    private IntFunction<String> fetchId = _ -> "original";

    @TempDir
    private Path directory;

    @Test
    void lateRerunStoresOnlyTheRejectedLines() throws IOException {
        overwrite = true;
        failImport(Map.of("b", ErrorCode.MEMORY_FULL), "a", "b", "c");
        storedNamespaces.clear();

        importLines("a", "b", "c", "d");

        assertThat(storedNamespaces).containsExactlyInAnyOrder("b", "d");
    }

    @Test
    void fullClusterKeepsOnlyTheLinesBeforeTheRejectedOne() throws IOException {
        failImport(Map.of("b", ErrorCode.MEMORY_FULL), "a", "b", "c");
        assertThat(storedNamespaces).containsExactly("a");
        storedNamespaces.clear();

        importLines("a", "b", "c");

        assertThat(storedNamespaces).containsExactlyInAnyOrder("b", "c");
    }

    @ParameterizedTest
    @CsvSource({"STORE, b c", "SKIP, c"})
    void lateRerunRefusesALineOfUnknownOutcome(UnknownOutcomePolicy remedy, String expected) throws IOException {
        failImport(Map.of("b", ErrorCode.OUTCOME_UNKNOWN), "a", "b");
        storedNamespaces.clear();

        assertThatThrownBy(() -> importLines("a", "b", "c"))
                .hasMessageContainingAll("1 of the lines 2 to 2", "--unknown-outcome");

        assertThat(storedNamespaces).isEmpty();
        policy = remedy;
        importLines("a", "b", "c");
        assertThat(storedNamespaces).containsExactlyInAnyOrder(expected.split(" "));
    }

    @Test
    void lateRerunAcceptsALineOfUnknownOutcomeWhoseMemoryExists() throws IOException {
        failImport(Map.of("a", ErrorCode.OUTCOME_UNKNOWN), "a");
        storedNamespaces.add("a");

        assertThat(importLines("a", "b")).isEqualTo(new Importer.Summary(1, 1, 0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectedLineThatWasSentAgainHasAnUnknownOutcome(boolean overwrites) {
        overwrite = overwrites;
        failImport(Map.of("a", ErrorCode.MEMORY_FULL), "a");
        failImport(Map.of("a", ErrorCode.OUTCOME_UNKNOWN), "a");

        assertThatThrownBy(() -> importLines("a")).hasMessageContaining("--unknown-outcome");
    }

    @Test
    void importWithoutResumeStoresAllLinesAndReplacesTheCheckpoint() throws IOException {
        failImport(Map.of("b", ErrorCode.OUTCOME_UNKNOWN), "a", "b");
        storedNamespaces.clear();
        resume = false;

        importLines("a", "b");

        assertThat(storedNamespaces).containsExactlyInAnyOrder("a", "b");
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void resumeOnAnotherClusterIsRefused() {
        failImport(Map.of("b", ErrorCode.MEMORY_FULL), "a", "b");
        storedNamespaces.clear();
        fetchId = _ -> "recreated";

        assertThatThrownBy(() -> importLines("a", "b")).hasMessageContaining("has no checkpoint");

        assertThat(storedNamespaces).isEmpty();
    }

    @Test
    void rerunComparesAClusterThatIsStarting() throws IOException {
        failImport(Map.of("c", ErrorCode.MEMORY_FULL), "a", "b", "c");
        storedNamespaces.remove("b");
        AtomicBoolean hasStarted = new AtomicBoolean();
        fetchId = slot -> {
            if (slot == 'b' && !hasStarted.getAndSet(true)) {
                throw new RequestException(ErrorCode.NO_QUORUM, "starting");
            }
            return slot == 'b' ? "recreated" : "original";
        };

        assertThatThrownBy(() -> importLines("a", "b", "c")).hasMessageContaining("has no checkpoint");
        resume = false;
        importLines("a", "b", "c");

        assertThat(storedNamespaces).containsExactlyInAnyOrder("a", "b", "c");
    }

    private void failImport(Map<String, ErrorCode> errors, String... namespaces) {
        errorsByNamespace = errors;
        assertThatThrownBy(() -> importLines(namespaces)).hasMessageContaining("scripted");
        errorsByNamespace = Map.of();
        resume = true;
    }

    private CompletableFuture<WriteResult> applyWrite(String namespace, String requestId) {
        ErrorCode error =
                usedRequestIds.add(requestId) ? errorsByNamespace.get(namespace) : ErrorCode.REQUEST_ID_EXPIRED;
        if (error != null) {
            return CompletableFuture.failedFuture(new RequestException(error, "scripted"));
        }
        // Each namespace has one line, so the second write of a run is the forget that undoes the first.
        if (!writtenNamespaces.add(namespace)) {
            storedNamespaces.remove(namespace);
        } else {
            storedNamespaces.add(namespace);
        }
        return CompletableFuture.completedFuture(new WriteResult(1, usedRequestIds.size(), 1));
    }

    private Importer.Summary importLines(String... namespaces) throws IOException {
        String content = Stream.of(namespaces)
                .map(namespace -> "{\"namespace\":\"" + namespace + "\",\"id\":\"m\",\"text\":\"t\"}\n")
                .collect(Collectors.joining());
        Importer importer = new Importer((namespace, requestId, _) -> applyWrite(namespace, requestId), overwrite, 0);
        importer.setUnknownOutcomePolicy(policy, (namespace, _) -> storedNamespaces.contains(namespace));
        ClusterIds clusterIds = new ClusterIds(namespace -> namespace.charAt(0), slot -> fetchId.apply(slot));
        writtenNamespaces.clear();
        ImportCheckpoint checkpoint = new ImportCheckpoint(directory, "key", clusterIds, _ -> {});
        importer.useCheckpoint(checkpoint);
        if (resume) {
            importer.resumeImport(checkpoint.getInterruptedWindow(), _ -> 0);
        }
        MemoryLineReader reader = new MemoryLineReader(new ByteArrayInputStream(content.getBytes(UTF_8)), 1, null);
        for (MemoryLine line = reader.readMemory(); line != null; line = reader.readMemory()) {
            clusterIds.useNamespace(new String(line.namespace(), UTF_8));
            importer.addLine(line, reader.getLineNumber());
        }
        Importer.Summary summary = importer.finishImport();
        checkpoint.finishImport();
        return summary;
    }
}
