package io.relaymem.cluster.fleet;

import io.relaymem.admin.ClusterException;
import io.relaymem.api.cluster.Phase;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/**
 * How a {@link FleetMigration} proceeds, and what it requires of a cluster.
 *
 * @param waveSize the most clusters that migrate at once
 * @param observationTime how long the clusters of a wave run in their new phase before they are checked again
 * @param healthTimeout how long a cluster may take to become healthy, as after an election
 * @param minToleratedFailures how many more node failures a healthy cluster must tolerate
 * @param maxLag the most entries by which a follower of a healthy cluster is behind
 */
public record MigrationPolicy(
        Phase targetPhase,
        int waveSize,
        Duration observationTime,
        Duration healthTimeout,
        int minToleratedFailures,
        long maxLag) {
    private static final Set<Phase> TARGET_PHASES = Set.of(Phase.LEGACY, Phase.SHADOW, Phase.RAFT, Phase.FINALIZED);

    public static final MigrationPolicy DEFAULT =
            new MigrationPolicy(Phase.RAFT, 10, Duration.ofSeconds(2), Duration.ofSeconds(15), 1, 10_000);

    public MigrationPolicy {
        if (!TARGET_PHASES.contains(targetPhase)) {
            throw new ClusterException(
                    "--to must be legacy, shadow, raft or finalized, got " + formatName(targetPhase));
        }
        requireAtLeast("--wave-size", waveSize, 1);
        requireAtLeast("--observe", observationTime.toSeconds(), 0);
        requireAtLeast("--health-timeout", healthTimeout.toSeconds(), 0);
        requireAtLeast("--min-tolerated-failures", minToleratedFailures, 0);
        requireAtLeast("--max-lag", maxLag, 0);
    }

    /** Returns why {@code health} is not that of a healthy cluster, if it is not. */
    Optional<String> findViolation(ClusterHealth health) {
        String problems = String.join("; ", health.listProblems());
        if (health.findLeader().isEmpty()) {
            return Optional.of(problems);
        }
        int toleratedCount = health.findToleratedFailureCount().orElseThrow();
        if (toleratedCount < minToleratedFailures) {
            return Optional.of("it tolerates %d more failures, but --min-tolerated-failures is %d%s"
                    .formatted(toleratedCount, minToleratedFailures, problems.isEmpty() ? "" : "; " + problems));
        }
        return health.findLag()
                .filter(lag -> lag > maxLag)
                .map(lag -> "a follower is %d entries behind, but --max-lag is %d".formatted(lag, maxLag));
    }

    static String formatName(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }

    private static void requireAtLeast(String optionName, long value, long minimum) {
        if (value < minimum) {
            throw new ClusterException("%s must be at least %d, got %d".formatted(optionName, minimum, value));
        }
    }
}
