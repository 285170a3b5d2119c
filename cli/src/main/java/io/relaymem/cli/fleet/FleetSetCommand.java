package io.relaymem.cli.fleet;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.cli.option.SettingsOptions;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cli.output.TextReports;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.support.ParallelTasks;
import io.relaymem.config.ConfigException;
import io.relaymem.config.SettingsChange;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code relaymem fleet set}. */
@Command(name = "set", description = "Changes settings of every cluster while it serves. Safe to repeat.")
final class FleetSetCommand implements Runnable {
    private static final int CONCURRENCY = 20;

    @ArgGroup(multiplicity = "1")
    private FleetLocation location = new FleetLocation();

    @ArgGroup(exclusive = false, multiplicity = "1")
    private SettingsOptions settings = new SettingsOptions();

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    @Mixin
    private ReportOutput output = new ReportOutput();

    @Override
    public void run() {
        SettingsChange change = settings.createChange();
        List<ClusterAdmin> clusters = location.listAdmins(credentials);
        Map<String, NodeStatus> statusesByName = new ConcurrentSkipListMap<>();
        Set<String> failures = new ConcurrentSkipListSet<>();
        ParallelTasks.runAll(clusters, CONCURRENCY, cluster -> {
            try {
                statusesByName.put(cluster.getName(), location.changeSettings(cluster, change));
            } catch (ClusterException | ConfigException e) {
                failures.add(cluster.getName() + " (" + e.getMessage() + ")");
            }
        });
        printSettings(statusesByName);
        if (!failures.isEmpty()) {
            throw new ClusterException(
                    "these clusters did not confirm the change; repeat the command: " + String.join("; ", failures));
        }
    }

    private void printSettings(Map<String, NodeStatus> statusesByName) {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        ArrayNode rows = json.putArray("clusters");
        StringJoiner text = new StringJoiner("\n");
        statusesByName.forEach((name, status) -> {
            rows.addObject()
                    .put("name", name)
                    .put("max_memory_bytes", status.getMaxMemoryBytes())
                    .put("fingerprint_retention_ms", status.getFingerprintRetentionMs())
                    .put("max_fingerprints", status.getMaxFingerprints())
                    .put("vector_type", status.getVectorType());
            text.add(name + ": " + TextReports.formatSettings(status));
        });
        output.printReport(json, text.toString());
    }
}
