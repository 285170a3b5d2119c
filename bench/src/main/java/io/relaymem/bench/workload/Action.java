package io.relaymem.bench.workload;

/** A change to the system under test during a run. */
public enum Action {
    HANDOFF,
    /** Sends SIGTERM, so that the leader first passes on its leadership and drains. */
    STOP_LEADER,
    KILL_LEADER,
    KILL_FOLLOWER,
    /** Kills all nodes of the leader's zone at once. The zone's clients continue. */
    KILL_LEADER_ZONE,
    /** Kills the largest zone that does not hold the leader. */
    KILL_FOLLOWER_ZONE,
    PAUSE_LEADER,
    PAUSE_FOLLOWER,
    /** Kills the leader and deletes its data. */
    WIPE_LEADER,
    WIPE_FOLLOWER,
    /** Sends bad input to the leader of a cluster without tokens and TLS. */
    BAD_INPUT,
    /** Starts every killed or wiped node. */
    RESTART,
    /** Waits until every running node serves, so that the event's duration is that of a recovery. */
    WAIT_UNTIL_SERVING,
    /** Makes the leader write a full snapshot and delete its earlier files. */
    COMPACT_LEADER,
    /** Continues every paused node. */
    RESUME
}
