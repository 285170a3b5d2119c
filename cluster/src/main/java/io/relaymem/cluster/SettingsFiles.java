package io.relaymem.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.local.ClusterDirectory;
import io.relaymem.admin.support.JsonFiles;
import io.relaymem.config.NodeConfigFile;
import io.relaymem.config.NodeSettings;
import java.nio.file.Path;

/** Keeps the files of a local cluster, from which its nodes size their logs and heaps, in line with the settings in force. */
record SettingsFiles(ClusterDirectory directory) {
    void storeMaxMemory(long maxMemoryBytes) {
        directory.runLocked(() -> {
            for (int nodeId : directory.readNodeIds()) {
                updateNodeFile(directory.getConfigFile(nodeId), maxMemoryBytes);
            }
            // Last, so that the next start completes an interrupted update.
            ObjectNode content = JsonFiles.readFile(directory.getOptionsFile(), ObjectNode.class);
            content.withObjectProperty("options").put("max_memory_bytes", maxMemoryBytes);
            JsonFiles.replaceFile(directory.getOptionsFile(), content);
        });
    }

    /** A cluster that is added to a fleet takes its type from these options, and a node warms up the search of its file's type. */
    void storeVectorType(String vectorType) {
        directory.runLocked(() -> {
            for (int nodeId : directory.readNodeIds()) {
                ObjectNode config = JsonFiles.readFile(directory.getConfigFile(nodeId), ObjectNode.class);
                config.withObjectProperty("settings").put("vector_type", vectorType);
                JsonFiles.replaceFile(directory.getConfigFile(nodeId), config);
            }
            ObjectNode content = JsonFiles.readFile(directory.getOptionsFile(), ObjectNode.class);
            content.withObjectProperty("options").put("vector_type", vectorType);
            JsonFiles.replaceFile(directory.getOptionsFile(), content);
        });
    }

    private static void updateNodeFile(Path configFile, long maxMemoryBytes) {
        NodeSettings previous = NodeConfigFile.readConfig(configFile).settings();
        // The tree, unlike the record, still has the file's relative paths.
        ObjectNode content = JsonFiles.readFile(configFile, ObjectNode.class);
        ObjectNode settings = content.withObjectProperty("settings").put("max_memory_bytes", maxMemoryBytes);
        if (previous.snapshotMinBytes() == NodeSettings.computeDefaultSnapshotMinBytes(previous.maxMemoryBytes())) {
            settings.put("snapshot_min_bytes", NodeSettings.computeDefaultSnapshotMinBytes(maxMemoryBytes));
        }
        JsonFiles.replaceFile(configFile, content);
    }
}
