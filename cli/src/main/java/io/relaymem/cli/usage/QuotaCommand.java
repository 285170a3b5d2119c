package io.relaymem.cli.usage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.admin.support.JsonFiles;
import io.relaymem.cli.option.ByteSizeConverter;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.client.Quota;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.fleet.FleetQuotas;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code relaymem quota}. */
@Command(
        name = "quota",
        description = "Limits the bytes of namespaces by their prefix, in a cluster or in every cluster of a fleet.")
public final class QuotaCommand {
    private static final String PREFIX_DESCRIPTION = "The start of the namespaces' names. '' selects all.";

    /** At least one of the two limits. */
    static final class LimitOptions {
        @Option(
                names = "--max-bytes",
                paramLabel = "SIZE",
                converter = ByteSizeConverter.class,
                description = "The limit of each namespace, such as 10m. The longest prefix with such a limit wins.")
        @Nullable
        Long maxBytes;

        @Option(
                names = "--max-total-bytes",
                paramLabel = "SIZE",
                converter = ByteSizeConverter.class,
                description = "The limit of all these namespaces together, in each cluster.")
        @Nullable
        Long maxTotalBytes;
    }

    @Command(name = "set", description = "Sets limits while the clusters serve, and deletes nothing. Safe to repeat.")
    void setQuota(
            @ArgGroup(multiplicity = "1") ClusterSelection selection,
            @Option(names = "--prefix", paramLabel = "TEXT", required = true, description = PREFIX_DESCRIPTION)
                    String prefix,
            @ArgGroup(exclusive = false, multiplicity = "1") LimitOptions limits,
            @Mixin CredentialOptions credentials,
            @Mixin ReportOutput output) {
        JsonNode body = FleetQuotas.createChange(prefix, limits.maxBytes, limits.maxTotalBytes);
        printQuotas(selection.listAdmins(credentials), cluster -> cluster.postCommand("/v1/quota", body), output);
    }

    @Command(name = "remove", description = "Removes both limits of a prefix. Safe to repeat.")
    void removeQuota(
            @ArgGroup(multiplicity = "1") ClusterSelection selection,
            @Option(names = "--prefix", paramLabel = "TEXT", required = true, description = PREFIX_DESCRIPTION)
                    String prefix,
            @Mixin CredentialOptions credentials,
            @Mixin ReportOutput output) {
        JsonNode body = FleetQuotas.createChange(prefix, null, null).put("remove", true);
        List<ClusterAdmin> clusters = selection.listAdmins(credentials);
        boolean isKnown = ClusterAdmin.mapClusters(clusters, cluster -> cluster.fetchJson("/v1/quotas")).stream()
                .anyMatch(reply -> reply.findValuesAsText("prefix").contains(prefix));
        printQuotas(clusters, cluster -> cluster.postCommand("/v1/quota", body), output);
        if (!isKnown) {
            output.printWarning("no quota has the prefix " + TextNode.valueOf(prefix) + ", so nothing was removed");
        }
    }

    @Command(name = "list", description = "Lists the quotas, with the highest total of any cluster.")
    void listQuotas(
            @ArgGroup(multiplicity = "1") ClusterSelection selection,
            @Mixin CredentialOptions credentials,
            @Mixin ReportOutput output) {
        printQuotas(selection.listAdmins(credentials), cluster -> cluster.fetchJson("/v1/quotas"), output);
    }

    private static void printQuotas(
            List<ClusterAdmin> clusters, Function<ClusterAdmin, JsonNode> request, ReportOutput output) {
        List<Quota> quotas = Quota.mergeReplies(ClusterAdmin.mapClusters(clusters, request));
        output.printRows(
                "quotas",
                List.of("prefix", "max_bytes", "max_total_bytes", "total_bytes", "cluster_count"),
                quotas.stream().map(JsonFiles.MAPPER::<ObjectNode>valueToTree).toList());
        if (quotas.stream().anyMatch(quota -> quota.clusterCount() < clusters.size())) {
            output.printWarning(
                    "some quotas are not equal in all %d clusters; repeat `quota set` or `quota remove` for them"
                            .formatted(clusters.size()));
        }
    }
}
