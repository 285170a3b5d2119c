package io.relaymem.server.status;

import io.relaymem.config.NodeConfig;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.consensus.view.Membership;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The problems that an operator must correct. Each completes the sentence "node N ...". */
public final class NodeWarnings {
    private static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(14);

    private NodeWarnings() {}

    /** Any token can read them, so they quote nothing from the tokens file. */
    static List<String> listWarnings(NodeReport report) {
        List<String> warnings = new ArrayList<>();
        if (report.progress().quarantined()) {
            warnings.add("is quarantined, because its state digest differs from a majority's (replace its disk)");
        }
        if (report.tokens().fileInvalid()) {
            warnings.add("cannot read or parse its tokens_file (see its log)");
        } else if (report.tokens().fileOutdated()) {
            warnings.add("has an outdated tokens_file, which lists a revoked token");
        }
        if (report.credentials().filesInvalid()) {
            warnings.add("cannot load its changed TLS files or secret_file (see its log)");
        }
        Instant expiry = report.credentials().certificateExpiry();
        if (expiry != null && expiry.isBefore(Instant.now().plus(EXPIRY_WARNING_PERIOD))) {
            warnings.add("has a certificate that is valid only until " + expiry);
        }
        if (report.tokens().storageFailed()) {
            warnings.add("cannot read or write the token revocations in its data_dir (see its log)");
        }
        if (report.hasDifferentConfiguredMaxMemory()) {
            warnings.add(
                    "has max_memory_bytes %d in its file, but %d is in force (only `relaymem cluster set` changes it)"
                            .formatted(
                                    report.fileMaxMemoryBytes(),
                                    report.settings().maxMemoryBytes()));
        }
        findQuorumWarning(report.config(), report.view(), report.progress().membership())
                .ifPresent(warnings::add);
        return warnings;
    }

    /** A rebooted node counts only in a larger quorum, so it restores the one that its stop has ended only once the absent nodes are excluded. */
    public static Optional<String> findQuorumWarning(NodeConfig config, ClusterView view, Membership membership) {
        return membership.countVoters() > 1
                        && view.servesRecalls()
                        && !view.hasMajorityWithout(config.nodeId(), membership)
                ? Optional.of("is needed for the quorum: if its machine reboots, the cluster stays down until "
                        + (membership.exclusion().allowsRecovery()
                                ? "5 s after its start"
                                : "another current node or all nodes return"))
                : Optional.empty();
    }
}
