package io.relaymem.verification.check;

import java.util.Set;

/** What the project promises. docs/internals/promises.md gives the limits of each. */
public enum Promise {
    P1_DURABILITY("P1 Acknowledged writes survive"),
    P2_SINGLE_AUTHORITY("P2 One write authority, one write per index"),
    P3_EXACTLY_ONCE("P3 A request id is applied exactly once"),
    P4_FRESH_RECALLS("P4 Recalls are linearizable, or reach min_index"),
    P5_WRITE_ACCEPTANCE("P5 A node that accepts writes commits or refuses"),
    P6_MINORITY("P6 A minority partition refuses"),
    P7_FENCE("P7 No legacy write after the fence"),
    P8_ONE_VIEW("P8 Every endpoint reads one view"),
    EXACT_RECALLS("Get, list, search and count are exact at their index"),
    NAMESPACE_LISTINGS("Namespace listings are fresh, and exact at their index"),
    WRITE_RESULTS("Counts and accepted conditions are right"),
    FAILED_CONDITIONS("Failed conditions are justified"),
    REAL_TIME_ORDER("Indexes follow real time"),
    READ_AFTER_READ("A later recall never sees an older state"),
    REFUSED_WRITES("A refused attempt is never applied"),
    UNKNOWN_OUTCOMES("Every write ends with a known outcome"),
    PIPELINE_ORDER("Pipelined commands take effect in order"),
    ANSWER_BOUND("Every request gets a valid answer within 2 s"),
    EXPIRY("Memories expire on time and stay expired"),
    TIMESTAMPS("Timestamps are equal on all nodes"),
    EQUAL_DIGESTS("All nodes have equal state digests"),
    LEADER_TRANSFERS("A leader transfer gives the write authority to its target"),
    GRACEFUL_STOPS("A stopping node answers every write that it executes"),
    MACHINE_REPLACEMENTS("A replaced machine serves nothing and exits"),
    COMPACTIONS("A compaction erases forgotten text from the node's files"),
    BACKUPS("A backup is fresh, and restores the state at its index"),
    CLIENT_PARTITIONS("A probing client gets no result from an isolated minority"),
    BACKGROUND_ANSWERS("The Java client's answers in the background load are right"),
    FLEET_CHANGES("Requests follow their slots through a changing fleet, and every reply is valid");

    /** These assume one cluster with fixed members. */
    private static final Set<Promise> SINGLE_CLUSTER_PROMISES = Set.of(
            P2_SINGLE_AUTHORITY,
            P5_WRITE_ACCEPTANCE,
            P6_MINORITY,
            P7_FENCE,
            P8_ONE_VIEW,
            NAMESPACE_LISTINGS,
            ANSWER_BOUND);

    private final String title;

    Promise(String title) {
        this.title = title;
    }

    boolean appliesToFleets() {
        return !SINGLE_CLUSTER_PROMISES.contains(this);
    }

    public String getTitle() {
        return title;
    }
}
