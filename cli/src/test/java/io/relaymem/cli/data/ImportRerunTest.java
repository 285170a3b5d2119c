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
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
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

/** Reruns of piped imports on a scripted cluster that evicts every result at once. Each line has its own namespace. */
class ImportRerunTest {
    private final Set<String> usedRequestIds = new HashSet<>();
    private final Set<String> storedNamespaces = new HashSet<>();
    private UnknownOutcomePolicy policy = UnknownOutcomePolicy.FAIL;
    private Map<String, ErrorCode> errorsByNamespace = Map.of();
    private boolean overwrite;

    /** The first character of a namespace is the first slot of its cluster. */
    private IntFunction<String> fetchId = _ -> "original";

    @TempDir
    private Path directory;

    @Test
    void lateRerunStoresOnlyTheRejectedLines() throws IOException {
        failImport(Map.of("b", ErrorCode.MEMORY_FULL), "a", "b", "c");
        storedNamespaces.clear();

        importLines("a", "b", "c", "d");

        assertThat(storedNamespaces).containsExactlyInAnyOrder("b", "d");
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

    @Test
    void rejectedLineThatWasSentAgainHasAnUnknownOutcome() {
        failImport(Map.of("a", ErrorCode.MEMORY_FULL), "a");
        failImport(Map.of("a", ErrorCode.OUTCOME_UNKNOWN), "a");

        assertThatThrownBy(() -> importLines("a")).hasMessageContaining("--unknown-outcome");
    }

    @Test
    void pipesWithTheSameFirstLineKeepTheirOwnCheckpoints() throws IOException {
        failImport(Map.of("c", ErrorCode.MEMORY_FULL), "a", "b", "c");
        importLines("a", "other");
        storedNamespaces.clear();

        importLines("a", "b", "c");

        assertThat(storedNamespaces).containsExactly("c");
    }

    @Test
    void rerunWhoseProducerStopsEarlierIsRefused() throws IOException {
        importLines("a", "b", "c");
        storedNamespaces.clear();

        assertThatThrownBy(() -> importLines("a", "b")).hasMessageContaining("ends before line 3");

        assertThat(storedNamespaces).isEmpty();
        Files.delete(listCheckpoints().getFirst());
        importLines("a", "b");
        assertThat(storedNamespaces).containsExactlyInAnyOrder("a", "b");
    }

    @Test
    void rerunWhoseProducerStopsAtTheSameLineRevivesNothing() throws IOException {
        importLines("a", "b");
        storedNamespaces.remove("a");

        assertThatThrownBy(() -> importLines("a", "b")).hasMessageContainingAll("line 1", "--unknown-outcome=store");
        assertThatThrownBy(() -> importLines("a", "b", "c"))
                .hasMessageContainingAll("line 1", "--unknown-outcome=skip");
        assertThat(storedNamespaces).containsExactly("b");
        policy = UnknownOutcomePolicy.SKIP;
        importLines("a", "b", "c");

        assertThat(storedNamespaces).containsExactlyInAnyOrder("b", "c");
    }

    @ParameterizedTest
    @CsvSource({"STORE, a b", "SKIP, b"})
    void policyDecidesWhetherARepeatedInputIsStored(UnknownOutcomePolicy remedy, String expected) throws IOException {
        importLines("a", "b");
        storedNamespaces.remove("a");
        policy = remedy;

        importLines("a", "b");

        assertThat(storedNamespaces).containsExactlyInAnyOrder(expected.split(" "));
    }

    @ParameterizedTest
    @CsvSource({"STORE, a b c", "SKIP, c"})
    void policyDecidesWhetherAnExtendedInputOverwrites(UnknownOutcomePolicy remedy, String expected)
            throws IOException {
        overwrite = true;
        importLines("a", "b");
        importLines("a", "other");
        usedRequestIds.clear();

        assertThatThrownBy(() -> importLines("a", "b", "c"))
                .hasMessageContainingAll("lines 1 to 2", "--unknown-outcome=store");

        assertThat(usedRequestIds).isEmpty();
        storedNamespaces.clear();
        policy = remedy;
        importLines("a", "b", "c");
        assertThat(storedNamespaces).containsExactlyInAnyOrder(expected.split(" "));
    }

    @Test
    void extendedInputWhoseEarlierMemoriesExistNeedsNoPolicy() throws IOException {
        importLines("a", "b");

        assertThat(importLines("a", "b", "c")).isEqualTo(new Importer.Summary(1, 2, 0));
    }

    @Test
    void repeatedInputWhoseMemoriesExistSendsNoWrite() throws IOException {
        importLines("a", "b");
        usedRequestIds.clear();

        assertThat(importLines("a", "b")).isEqualTo(new Importer.Summary(0, 2, 0));

        assertThat(usedRequestIds).isEmpty();
    }

    @Test
    void shorterInputWithOtherLinesIsANewImport() throws IOException {
        importLines("a", "b", "c");
        storedNamespaces.clear();

        importLines("a", "c");

        assertThat(storedNamespaces).containsExactlyInAnyOrder("a", "c");
    }

    @Test
    void onlyTheCheckpointsOfEndedPipesAreDeletedForNewerOnes() throws IOException {
        failImport(Map.of("b", ErrorCode.MEMORY_FULL), "a", "b");
        for (int i = 0; i < 2 * ImportCheckpoint.RETAINED_PIPE_COUNT; i++) {
            importLines("n" + i);
        }
        storedNamespaces.clear();

        assertThat(listCheckpoints()).hasSize(ImportCheckpoint.RETAINED_PIPE_COUNT + 1);
        importLines("a", "b");
        assertThat(storedNamespaces).containsExactly("b");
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

        importLines("a", "b", "c");

        assertThat(storedNamespaces).containsExactlyInAnyOrder("a", "b", "c");
    }

    private List<Path> listCheckpoints() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(".checkpoint")).toList();
        }
    }

    private void failImport(Map<String, ErrorCode> errors, String... namespaces) {
        errorsByNamespace = errors;
        assertThatThrownBy(() -> importLines(namespaces)).hasMessageContaining("scripted");
        errorsByNamespace = Map.of();
    }

    private CompletableFuture<WriteResult> applyWrite(String namespace, String requestId) {
        ErrorCode error =
                usedRequestIds.add(requestId) ? errorsByNamespace.get(namespace) : ErrorCode.REQUEST_ID_EXPIRED;
        if (error != null) {
            return CompletableFuture.failedFuture(new RequestException(error, "scripted"));
        }
        storedNamespaces.add(namespace);
        return CompletableFuture.completedFuture(new WriteResult(1, usedRequestIds.size(), 1));
    }

    private Importer.Summary importLines(String... namespaces) throws IOException {
        String content = Stream.of(namespaces)
                .map(namespace -> "{\"namespace\":\"" + namespace + "\",\"id\":\"m\",\"text\":\"t\"}\n")
                .collect(Collectors.joining());
        Importer importer = new Importer((namespace, requestId, _) -> applyWrite(namespace, requestId), overwrite, 0);
        importer.setUnknownOutcomePolicy(policy, (namespace, _) -> storedNamespaces.contains(namespace));
        ClusterIds clusterIds = new ClusterIds(namespace -> namespace.charAt(0), slot -> fetchId.apply(slot));
        try (PipeInput pipe = new PipeInput(new ByteArrayInputStream(content.getBytes(UTF_8)));
                ImportCheckpoint checkpoint = ImportCheckpoint.openForPipe(
                        directory, pipe, start -> new MemoryLineReader(start, 1, null), "", clusterIds, _ -> {})) {
            importer.useCheckpoint(checkpoint, _ -> 0);
            MemoryLineReader reader = new MemoryLineReader(pipe, 1, null);
            for (MemoryLine line = reader.readMemory(); line != null; line = reader.readMemory()) {
                clusterIds.useNamespace(new String(line.namespace(), UTF_8));
                checkpoint.recordLine(reader);
                importer.addLine(line, reader.getLineNumber());
            }
            Importer.Summary summary = importer.finishImport();
            checkpoint.finishImport();
            return summary;
        }
    }
}
