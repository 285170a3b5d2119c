package io.relaymem.peers.search;

import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.api.cluster.Phase;
import io.relaymem.client.Change;
import io.relaymem.client.Query;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Three nodes and the Java client, with their default settings. */
final class RelaymemSystem implements SearchSystem {
    private final LocalCluster cluster;
    private final RelaymemClient client;
    private final boolean isExact;

    RelaymemSystem(Path directory, int dimension, String vectorType, long maxMemoryBytes, boolean isExact) {
        this.isExact = isExact;
        cluster = LocalCluster.start(
                directory,
                ClusterOptions.builder()
                        .nodeCount(3)
                        .phase(Phase.RAFT)
                        .dimension(dimension)
                        .vectorType(vectorType)
                        .maxMemoryBytes(maxMemoryBytes)
                        .basePort(FreePorts.findBasePort())
                        .build());
        client = RelaymemClient.connect(cluster.getNode(1).formatRespAddress());
    }

    @Override
    public void storeRows(int namespace, List<Row> rows) {
        client.write(
                "n" + namespace,
                rows.stream()
                        .map(row -> Change.remember(Integer.toString(row.id()), TEXT)
                                .withVector(row.vector())
                                .withMetadata(row.formatMetadata()))
                        .toArray(Change[]::new));
    }

    @Override
    public void deleteRow(int namespace, int id) {
        client.write("n" + namespace, Change.forget(Integer.toString(id)));
    }

    @Override
    public List<Integer> searchMemories(int namespace, float[] vector, @Nullable Integer group) {
        Query query = Query.search(vector).withLimit(RESULT_COUNT).withExact(isExact);
        return client
                .recall(
                        "n" + namespace,
                        group == null ? query : query.withFilter("{\"metadata\":{\"group\":" + group + "}}"))
                .memories()
                .stream()
                .map(memory -> Integer.valueOf(memory.id()))
                .toList();
    }

    @Override
    public List<Long> listProcessIds() {
        return cluster.getNodes().stream().map(ClusterNode::pid).toList();
    }

    @Override
    public void close() {
        client.close();
        cluster.destroy();
    }
}
