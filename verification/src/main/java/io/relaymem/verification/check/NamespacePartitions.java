package io.relaymem.verification.check;

import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.HistoryFormat;
import io.relaymem.verification.model.NamespaceHistory;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Temporary files that group a history's attempts by the hash of their namespace. */
final class NamespacePartitions implements AutoCloseable {
    private static final long TARGET_PARTITION_BYTES = 16 << 20;
    private static final int MAX_PARTITION_COUNT = 800;

    private record Partition(FileChannel file, Writer writer) {}

    private final List<Partition> partitions = new ArrayList<>();

    NamespacePartitions(long historyBytes) throws IOException {
        for (int i = Math.clamp(historyBytes / TARGET_PARTITION_BYTES, 2, MAX_PARTITION_COUNT); i > 0; i--) {
            FileChannel file = FileChannel.open(
                    Files.createTempFile("relaymem-check-", ".jsonl"),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
            partitions.add(new Partition(file, new BufferedWriter(Channels.newWriter(file, StandardCharsets.UTF_8))));
        }
    }

    void addLine(String namespace, String line) {
        try {
            partitions
                    .get(Math.floorMod(namespace.hashCode(), partitions.size()))
                    .writer()
                    .append(line)
                    .append('\n');
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write a temporary partition of the history: " + e, e);
        }
    }

    /** Calls {@code action} once for each namespace, from several threads. */
    void forEachNamespace(Consumer<NamespaceHistory> action) throws IOException {
        for (Partition partition : partitions) {
            partition.writer().flush();
            partition.file().position(0);
        }
        partitions.parallelStream()
                .forEach(partition -> readAttempts(partition)
                        .values()
                        .forEach(attempts -> action.accept(new NamespaceHistory(attempts))));
    }

    private static Map<String, List<Attempt>> readAttempts(Partition partition) {
        return new BufferedReader(Channels.newReader(partition.file(), StandardCharsets.UTF_8))
                .lines()
                .map(line -> (Attempt) HistoryFormat.parseRecord(line))
                .collect(Collectors.groupingBy(attempt -> attempt.call().namespace()));
    }

    @Override
    public void close() throws IOException {
        for (Partition partition : partitions) {
            partition.file().close();
        }
    }
}
