package io.relaymem.cluster.upgrade;

import io.relaymem.admin.ClusterException;
import java.time.Duration;

/**
 * How a {@link RollingRestart} proceeds.
 *
 * @param onlyOutdated whether the nodes that run the calling build are omitted
 * @param nodeTimeout how long a node may take to restart, and then to catch up
 */
public record RestartOptions(boolean onlyOutdated, Duration nodeTimeout) {
    public static final RestartOptions DEFAULTS = new RestartOptions(false, Duration.ofMinutes(5));

    public RestartOptions {
        if (!nodeTimeout.isPositive()) {
            throw new ClusterException("--node-timeout must be at least 1, got " + nodeTimeout.toSeconds());
        }
    }
}
