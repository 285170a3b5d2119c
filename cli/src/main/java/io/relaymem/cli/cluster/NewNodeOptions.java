package io.relaymem.cli.cluster;

import io.relaymem.cluster.membership.MembershipEditor;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the node that {@code add-node} or {@code move-node} starts. */
final class NewNodeOptions {
    @Option(
            names = "--host",
            paramLabel = "HOST",
            description = "The new node's address. Required on separate machines.")
    private @Nullable String host;

    @Option(
            names = "--zone",
            paramLabel = "ZONE",
            description = "Its zone (default: that of the moved node, or else the one with the fewest nodes).")
    private @Nullable String zone;

    @Option(
            names = "--node-timeout",
            paramLabel = "SECONDS",
            description = "How long to wait until it has caught up (default: ${DEFAULT-VALUE}).")
    private int timeoutSeconds = 1_800;

    void addNode(MembershipEditor editor, @Nullable Integer replacedId) {
        editor.addNode(host, zone, replacedId, Duration.ofSeconds(timeoutSeconds));
    }
}
