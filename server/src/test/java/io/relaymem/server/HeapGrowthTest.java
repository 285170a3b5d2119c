package io.relaymem.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.config.NodeConfig;
import io.relaymem.server.testing.Conditions;
import io.relaymem.server.testing.NodeProcesses;
import io.relaymem.server.testing.SocketClient;
import io.relaymem.server.testing.TestConfigs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads the collector's log of a node process with the default sizes of the heap. */
class HeapGrowthTest {
    private static final int CONNECTION_COUNT = 4;
    private static final int BATCHES_PER_CONNECTION = 20;
    private static final int MAX_USED_HEAP_MIB = 350;
    private static final Pattern USED_MIB_BEFORE_COLLECTION = Pattern.compile("(\\d+)M->");
    private static final String OPERATIONS = IntStream.range(0, 1_000)
            .mapToObj(id -> "{\"op\":\"remember\",\"id\":\"m%d\",\"text\":\"%s\"}".formatted(id, "x".repeat(4_000)))
            .collect(Collectors.joining(",", "[", "]"));

    private static NodeConfig config;
    private static Path logFile;
    private static Process node;

    @BeforeAll
    static void startNode(@TempDir Path directory) throws Exception {
        config = TestConfigs.createConfigs(directory, 1, 10).getFirst();
        logFile = directory.resolve("node.log");
        ProcessBuilder builder = NodeProcesses.prepareProcess(config, directory.resolve("node.json"));
        builder.command()
                .addAll(
                        builder.command().indexOf("-cp"),
                        List.of("-Xmn64m", "-Xms160m", "-Xmx1g", "-XX:MaxDirectMemorySize=2g", "-Xlog:gc"));
        node = builder.redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        Conditions.waitUntil("the node listens", () -> Files.readString(logFile).contains("listens on"));
    }

    @AfterAll
    static void stopNode() throws Exception {
        node.destroyForcibly().waitFor();
    }

    @Test
    void promotesTheObjectsOfItsStartBeforeItListens() throws Exception {
        assertThat(Files.readString(logFile)).containsSubsequence("Pause Full (System.gc())", "listens on");
    }

    /** A batch of 4 MB outlives young collections. */
    @Test
    void finishedBatchesDoNotFillTheHeap() throws Exception {
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            Callable<Void> sender = () -> {
                sendBatches(config.getNode(1).respPort());
                return null;
            };
            for (Future<Void> result : executor.invokeAll(Collections.nCopies(CONNECTION_COUNT, sender))) {
                result.get();
            }
        }

        assertThat(USED_MIB_BEFORE_COLLECTION
                        .matcher(Files.readString(logFile))
                        .results()
                        .mapToInt(match -> Integer.parseInt(match.group(1)))
                        .max()
                        .orElseThrow())
                .isLessThan(MAX_USED_HEAP_MIB);
    }

    private static void sendBatches(int respPort) throws Exception {
        try (SocketClient client = new SocketClient(respPort)) {
            for (int count = 0; count < BATCHES_PER_CONNECTION; count++) {
                Object[] batch = {"MEM.BATCH", "bulk", "REQID", UUID.randomUUID(), OPERATIONS};
                Conditions.waitUntil("the batch is acknowledged", () -> client.callCommand(batch) instanceof List);
            }
        }
    }
}
