package io.relaymem.cli.clients;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalFleet;
import java.nio.file.Path;
import java.util.Map;

/** A fleet of two clusters for test suites in other languages, which may kill one node of each. */
final class ScriptFleet implements AutoCloseable {
    private static final int CLUSTER_COUNT = 2;

    private final LocalFleet fleet;

    ScriptFleet(Path directory) {
        ClusterOptions.Builder options =
                ClusterOptions.builder().nodeCount(3).basePort(FreePorts.findBasePort(CLUSTER_COUNT));
        fleet = LocalFleet.start(directory, CLUSTER_COUNT, options, _ -> {});
    }

    /** Returns the output of a {@code command} that must succeed. Its environment names each cluster's first node, and all processes. */
    String runSuite(String... command) {
        return runSuite(Map.of(), command);
    }

    String runSuite(Map<String, String> environment, String... command) {
        ObjectNode processIdsByPort = JsonNodeFactory.instance.objectNode();
        fleet.getClusters().stream()
                .flatMap(cluster -> cluster.getNodes().stream())
                .forEach(node -> processIdsByPort
                        .put(String.valueOf(node.respPort()), node.pid())
                        .put(String.valueOf(node.httpPort()), node.pid()));
        ClusterNode seed = fleet.getClusters().getFirst().getNode(1);
        ProcessBuilder suite = new ProcessBuilder(command);
        suite.environment().putAll(environment);
        suite.environment().put("RELAYMEM_TEST_ADDRESS", seed.formatRespAddress());
        suite.environment().put("RELAYMEM_TEST_HTTP_ADDRESS", seed.formatHttpAddress());
        suite.environment()
                .put(
                        "RELAYMEM_TEST_SECOND_HTTP_ADDRESS",
                        fleet.getClusters().getLast().getNode(1).formatHttpAddress());
        suite.environment().put("RELAYMEM_TEST_PROCESS_IDS", processIdsByPort.toString());
        return ProgramResult.runProgram(suite).requireOutput();
    }

    @Override
    public void close() {
        fleet.destroy();
    }
}
