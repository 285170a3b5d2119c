package io.relaymem.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.AdminClient;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.local.ClusterDirectory;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.JsonFiles;
import io.relaymem.config.NodeAddress;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.NodeConfigFile;
import java.nio.file.Path;
import java.util.List;

/** Gives a node id to a new machine: announces its address to the cluster, and rewrites the node's configuration. */
public final class MachineReplacement {
    private final String host;
    private final boolean acceptsDataLoss;

    /** {@code acceptsDataLoss} permits the replacement although the other nodes form no quorum. */
    public MachineReplacement(String host, boolean acceptsDataLoss) {
        this.host = host;
        this.acceptsDataLoss = acceptsDataLoss;
    }

    /**
     * Turns {@code configFile}, a copy of the dead node's configuration, into that of its replacement. The new machine
     * uses the ports in that file.
     *
     * @param admin any running node of the cluster
     * @return the new machine's address and generation
     */
    public NodeAddress replaceMachine(AdminClient admin, Path configFile) {
        NodeConfig config = NodeConfigFile.readConfig(configFile);
        String clusterId = admin.getStatus().json().path("cluster_id").asText();
        if (!clusterId.equals(config.clusterId().toString())) {
            throw new ClusterException("%s has cluster_id %s, but the endpoint belongs to cluster %s"
                    .formatted(configFile, config.clusterId(), clusterId));
        }
        ObjectNode request = JsonFiles.MAPPER.valueToTree(config.getNode(config.nodeId()));
        request.put("host", host).put("accept_data_loss", acceptsDataLoss).remove("generation");
        JsonNode status =
                admin.post("/v1/recovery/replace-node", request.toString()).requireSuccess();

        // The tree, unlike the record, still has the file's relative paths.
        ObjectNode content = JsonFiles.readFile(configFile, ObjectNode.class);
        NodeStatus.fromJson(status).copyAddresses(content);
        JsonFiles.replaceFile(configFile.toAbsolutePath(), content);
        return NodeConfigFile.readConfig(configFile).getNode(config.nodeId());
    }

    /** Moves a stopped node of a local cluster to the new host, without starting it. */
    public NodeAddress replaceLocalNode(LocalCluster cluster, int nodeId) {
        if (cluster.isRunning(nodeId)) {
            throw new ClusterException("node " + nodeId + " is running; stop it before you replace its machine");
        }
        ClusterOptions.validateHost(host);
        FreePorts.requireFreePorts(cluster.getNode(nodeId).withHost(host));
        ClusterDirectory directory = new ClusterDirectory(cluster.getDirectory());
        NodeAddress address = replaceMachine(cluster.selectAdmin(), directory.getConfigFile(nodeId));
        if (cluster.getOptions().tls()) {
            cluster.getSecurityDirectory()
                    .issueCertificate(List.of(host, "localhost"), directory.getNodeDirectory(nodeId));
        }
        directory.runLocked(() -> directory.updateNode(nodeId, node -> node.withHost(host)));
        return address;
    }
}
