package io.relaymem.cli.maintenance;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.ClusterException;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cluster.backup.StorageClient;
import io.relaymem.cluster.support.ParallelTasks;
import io.relaymem.consensus.port.SnapshotDescriptor;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code relaymem compact}. A cluster's nodes compact one after another, so that only one of its disks is busy. */
@Command(
        name = "compact",
        description =
                "Erases forgotten, replaced and expired memories from the nodes' files, and deletes quarantined files.")
public final class CompactCommand implements Runnable {
    private static final int CONCURRENT_CLUSTER_COUNT = 10;

    @Mixin
    private StorageOptions target = new StorageOptions();

    @Mixin
    private ReportOutput output = new ReportOutput();

    @Override
    public void run() {
        compactClusters(List.of(target.openAllNodes()), output);
    }

    /** Compacts the named nodes of each cluster, and fails at the end if any of them failed. */
    public static void compactClusters(List<Map<String, StorageClient>> clusters, ReportOutput output) {
        List<ObjectNode> results = ParallelTasks.mapAll(
                        clusters,
                        CONCURRENT_CLUSTER_COUNT,
                        nodes -> nodes.entrySet().stream()
                                .map(node -> compactNode(node.getKey(), node.getValue(), output))
                                .toList())
                .stream()
                .flatMap(List::stream)
                .toList();
        output.printResults("nodes", results, "forgotten data may remain on ");
    }

    private static ObjectNode compactNode(String name, StorageClient client, ReportOutput output) {
        try {
            SnapshotDescriptor snapshot = client.compactFiles();
            long index = snapshot.metadata().getClientIndex();
            output.printProgress(name + ": compacted through index " + index + ", " + snapshot.byteCount() + " bytes");
            return JsonNodeFactory.instance
                    .objectNode()
                    .put("name", name)
                    .put("index", index)
                    .put("snapshot_bytes", snapshot.byteCount());
        } catch (ClusterException error) {
            return output.printFailure(name, error);
        }
    }
}
