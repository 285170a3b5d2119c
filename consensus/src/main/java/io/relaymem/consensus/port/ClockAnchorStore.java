package io.relaymem.consensus.port;

import org.jspecify.annotations.Nullable;

/** Keeps the relation of the machine's uptime to the cluster time across process restarts, but not across a reboot. */
public interface ClockAnchorStore {
    /** The cluster time was {@code clusterTimeMs} when {@link Clock#getUptimeMs} returned {@code uptimeMs}. */
    record Anchor(long uptimeMs, long clusterTimeMs) {
        public long toClusterTimeMs(long laterUptimeMs) {
            return clusterTimeMs + (laterUptimeMs - uptimeMs);
        }
    }

    /** Returns the last anchor that was written since the machine started, if any. */
    @Nullable
    Anchor readAnchor();

    /** Does not wait for a disk. A failure only loses the anchor. */
    void writeAnchor(Anchor anchor);
}
