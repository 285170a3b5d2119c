package io.relaymem.bench.workload;

/** A change to the system under test during a run. */
public enum Action {
    HANDOFF,
    /** Sends SIGTERM, so that the leader first passes on its leadership and drains. */
    STOP_LEADER,
    KILL_LEADER,
    KILL_FOLLOWER,
    PAUSE_LEADER,
    PAUSE_FOLLOWER,
    /** Kills the leader and deletes its data. */
    WIPE_LEADER,
    WIPE_FOLLOWER,
    /** Starts every killed or wiped node. */
    RESTART,
    /** Continues every paused node. */
    RESUME
}
