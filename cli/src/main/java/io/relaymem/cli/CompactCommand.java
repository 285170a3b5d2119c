package io.relaymem.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.cluster.AdminException;
import io.relaymem.cluster.ClusterException;
import io.relaymem.consensus.port.SnapshotDescriptor;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code relaymem compact}. The nodes compact one after another, so that only one disk is busy. */
@Command(
        name = "compact",
        description =
                "Erases forgotten, replaced and expired memories from the nodes' files, and deletes quarantined files.")
final class CompactCommand implements Runnable {
    @Mixin
    private StorageOptions target = new StorageOptions();

    @Mixin
    private ReportOutput output = new ReportOutput();

    @Override
    public void run() {
        ObjectNode report = JsonNodeFactory.instance.objectNode();
        ArrayNode results = report.putArray("nodes");
        List<String> lines = new ArrayList<>();
        List<String> failedNames = new ArrayList<>();
        target.openAllNodes().forEach((name, client) -> {
            ObjectNode result = results.addObject().put("name", name);
            try {
                SnapshotDescriptor snapshot = client.compactFiles();
                long index = snapshot.metadata().getClientIndex();
                result.put("index", index).put("snapshot_bytes", snapshot.byteCount());
                lines.add(name + ": compacted through index " + index + ", " + snapshot.byteCount() + " bytes");
            } catch (AdminException error) {
                result.put("error", error.getMessage());
                lines.add(name + ": " + error.getMessage());
                failedNames.add(name);
            }
        });
        output.printReport(report, String.join("\n", lines));
        if (!failedNames.isEmpty()) {
            throw new ClusterException("forgotten data may remain on " + String.join(", ", failedNames));
        }
    }
}
