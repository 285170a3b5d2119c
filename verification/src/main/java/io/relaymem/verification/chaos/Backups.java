package io.relaymem.verification.chaos;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.backup.ClusterRestorer;
import io.relaymem.cluster.backup.StorageClient;
import io.relaymem.storage.snapshot.BackupFile;
import io.relaymem.verification.CheckedRun;
import io.relaymem.verification.history.ActionResult;
import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.HistoryClock;
import io.relaymem.verification.history.HistoryFormat;
import io.relaymem.verification.history.HistoryWriter;
import io.relaymem.verification.workload.Workload;
import io.relaymem.verification.workload.WorkloadOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/** Takes backups during a run. After it, restores the first and the last into new clusters and records their state. */
final class Backups {
    private static final int RESTORED_NODE_COUNT = 3;

    private final Path directory;
    private final NavigableMap<Long, BackupFile> fileByIndex = new ConcurrentSkipListMap<>();

    /** Creates {@code directory}, which {@link #deleteFiles} deletes. */
    Backups(Path directory) throws IOException {
        this.directory = Files.createDirectory(directory);
    }

    ActionResult createBackup(LocalCluster cluster, int nodeId) {
        long start = HistoryClock.getMicros();
        BackupFile file = new BackupFile(directory.resolve(start + ".backup"));
        long index = new StorageClient(cluster.getAdmin(nodeId), false)
                .createBackup(file)
                .header()
                .snapshot()
                .metadata()
                .getClientIndex();
        fileByIndex.put(index, file);
        return new ActionResult.Backup(start, HistoryClock.getMicros(), nodeId, index);
    }

    void recordRestoredStates(LocalCluster source, CheckedRun run) {
        for (long index : Stream.of(fileByIndex.firstKey(), fileByIndex.lastKey())
                .distinct()
                .toList()) {
            Path clusterDirectory = directory.resolve("restored-" + index);
            ClusterOptions options = ClusterOptions.builder()
                    .nodeCount(RESTORED_NODE_COUNT)
                    .basePort(FreePorts.findBasePort())
                    .maxMemoryBytes(source.getOptions().maxMemoryBytes())
                    .build();
            ClusterRestorer.restoreCluster(clusterDirectory, options, Objects.requireNonNull(fileByIndex.get(index)));
            try (LocalCluster restored = LocalCluster.start(clusterDirectory, options)) {
                recordState(restored, index, run);
            } catch (IOException e) {
                throw ClusterException.fromIoFailure("read the recalls from " + clusterDirectory, e);
            } finally {
                LocalCluster.open(clusterDirectory).destroy();
            }
        }
    }

    /** The recalls pass through a history of their own, because the source's history lacks their indexes. */
    private void recordState(LocalCluster restored, long backupIndex, CheckedRun run) throws IOException {
        Path historyFile = directory.resolve("restored.jsonl");
        try (HistoryWriter history = HistoryWriter.create(historyFile);
                Workload reader = new Workload(restored.getNodes(), WorkloadOptions.unthrottled(), history)) {
            reader.readBack(run.getWorkload().getNamespaceNames());
        }
        try (Stream<String> lines = HistoryFormat.readLines(historyFile)) {
            lines.map(HistoryFormat::parseRecord)
                    .filter(Attempt.class::isInstance)
                    .forEach(attempt ->
                            run.recordResult(new ActionResult.RestoredRecall(backupIndex, (Attempt) attempt)));
        }
    }

    void deleteFiles() throws IOException {
        PathUtils.delete(directory);
    }
}
