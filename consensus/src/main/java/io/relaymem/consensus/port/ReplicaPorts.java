package io.relaymem.consensus.port;

import java.util.random.RandomGenerator;

/** Everything through which a replica reaches the outside. No port may call the replica from within a call to it. */
public record ReplicaPorts(
        Clock clock,
        RandomGenerator random,
        Transport transport,
        WriteAheadLog wal,
        StoredLog storedLog,
        SnapshotStore snapshots,
        CompactionStore compaction,
        StateMachine stateMachine,
        ReplicaListener listener) {}
