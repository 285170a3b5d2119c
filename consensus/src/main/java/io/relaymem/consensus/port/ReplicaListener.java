package io.relaymem.consensus.port;

/** Receives infrequent state transitions, for logs, metrics and the simulator's coverage report. */
public interface ReplicaListener {
    void onEvent(Event event, String detail);

    /** The kinds of transition. */
    enum Event {
        ELECTION_STARTED,
        BECAME_LEADER,
        STEPPED_DOWN,
        LOG_TRUNCATED,
        FETCH_STARTED,
        SEALED,
        SEAL_ROUND_STARTED,
        FENCE_APPENDED,
        FENCE_TRUNCATED,
        COPY_STARTED,
        PHASE_CHANGED,
        REJOINED,
        DECLARED_CURRENT,
        DISK_SUPERSEDED,
        HISTORY_CONFLICT,
        DIVERGED,
        SNAPSHOT_STARTED,
        SNAPSHOT_CREATED,
        SNAPSHOT_FAILED,
        DOWNLOAD_STARTED,
        SNAPSHOT_INSTALLED,
        WAL_RELEASED,
        DIGEST_MISMATCH,
        QUARANTINE_STARTED,
        QUARANTINE_ENDED,
        CLOCK_ANCHORED,
        WALL_CLOCK_STEPPED,
        ORIGIN_CONFLICT,
        FILES_COMPACTED,
        DISK_MARKED,
        MEMBERSHIP_CHANGED
    }
}
