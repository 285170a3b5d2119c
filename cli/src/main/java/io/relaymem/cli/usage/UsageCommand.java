package io.relaymem.cli.usage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.admin.support.JsonFiles;
import io.relaymem.api.Limits;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.client.NamespaceUsage;
import io.relaymem.cluster.fleet.ClusterAdmin;
import java.util.List;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code relaymem usage}. */
@Command(
        name = "usage",
        description = "Lists the largest or the busiest namespaces of a cluster or fleet.",
        sortOptions = false)
public final class UsageCommand implements Runnable {
    private enum Order {
        BYTES,
        REQUESTS
    }

    @ArgGroup(multiplicity = "1")
    private ClusterSelection selection = new ClusterSelection();

    @Option(names = "--by", paramLabel = "ORDER", description = "bytes (the default), or requests of the last minute.")
    private Order order = Order.BYTES;

    @Option(names = "--prefix", paramLabel = "TEXT", description = "Only the namespaces that start with this.")
    private String prefix = "";

    @Option(names = "--limit", paramLabel = "COUNT", description = "At most 1000. The default is 10.")
    private int limit = 10;

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    @Mixin
    private ReportOutput output = new ReportOutput();

    @Override
    public void run() {
        if (limit < 1 || limit > Limits.MAX_RESULT_COUNT) {
            throw new ClusterException("--limit must be from 1 to " + Limits.MAX_RESULT_COUNT + ", got " + limit);
        }
        List<JsonNode> replies =
                ClusterAdmin.mapClusters(selection.listAdmins(credentials), this::fetchReplies).stream()
                        .flatMap(List::stream)
                        .toList();
        List<NamespaceUsage> usages = NamespaceUsage.mergeReplies(replies, limit);
        List<String> keys =
                List.of("namespace", "bytes", "memories", "requests").subList(0, order == Order.BYTES ? 3 : 4);
        List<ObjectNode> rows = usages.stream()
                .map(usage -> JsonFiles.MAPPER.<ObjectNode>valueToTree(usage).retain(keys))
                .toList();
        output.printRows("namespaces", keys, rows);
    }

    private List<JsonNode> fetchReplies(ClusterAdmin cluster) {
        ObjectNode body = JsonNodeFactory.instance.objectNode().put("prefix", prefix);
        // A namespace can be among the busiest of its cluster without being so on any one node.
        return order == Order.BYTES
                ? List.of(cluster.postCommand("/v1/usage", body.put("limit", limit)))
                : cluster.postToServingNodes(
                        "/v1/usage", body.put("by", "requests").put("limit", Limits.MAX_RESULT_COUNT));
    }
}
