package io.relaymem.consensus.port;

import io.relaymem.consensus.config.DiskGenerations;
import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.view.DiskStatus;

/** The durable state of a node apart from its logs. {@code votedFor} is 0 if the node has not voted in the term. */
public record HardState(
        long legacyEpoch,
        long raftTerm,
        int votedFor,
        long votedIncarnation,
        boolean sealed,
        DiskStatus legacyStatus,
        DiskStatus raftStatus,
        Generations generations,
        DiskGenerations diskGenerations) {
    /** The state of a newly formatted disk. */
    public static final HardState INITIAL = new HardState(
            0, 0, 0, 0, false, DiskStatus.CURRENT, DiskStatus.CURRENT, Generations.INITIAL, DiskGenerations.INITIAL);

    public long getEpoch(Layer layer) {
        return layer == Layer.LEGACY ? legacyEpoch : raftTerm;
    }

    public DiskStatus getStatus(Layer layer) {
        return layer == Layer.LEGACY ? legacyStatus : raftStatus;
    }

    public DiskStatus getLowestStatus() {
        return DiskStatus.min(legacyStatus, raftStatus);
    }

    public DiskStatus getHighestStatus() {
        return legacyStatus.compareTo(raftStatus) >= 0 ? legacyStatus : raftStatus;
    }

    /** Returns this state in a higher {@code epoch} of {@code layer}. A new Raft term has no vote. */
    public HardState withEpoch(Layer layer, long epoch) {
        return layer == Layer.LEGACY
                ? new HardState(
                        epoch,
                        raftTerm,
                        votedFor,
                        votedIncarnation,
                        sealed,
                        legacyStatus,
                        raftStatus,
                        generations,
                        diskGenerations)
                : new HardState(
                        legacyEpoch, epoch, 0, 0, sealed, legacyStatus, raftStatus, generations, diskGenerations);
    }

    public HardState withVote(int nodeId, long incarnation) {
        return new HardState(
                legacyEpoch,
                raftTerm,
                nodeId,
                incarnation,
                sealed,
                legacyStatus,
                raftStatus,
                generations,
                diskGenerations);
    }

    public HardState withSeal() {
        return new HardState(
                legacyEpoch,
                raftTerm,
                votedFor,
                votedIncarnation,
                true,
                legacyStatus,
                raftStatus,
                generations,
                diskGenerations);
    }

    public HardState withStatus(Layer layer, DiskStatus status) {
        return new HardState(
                legacyEpoch,
                raftTerm,
                votedFor,
                votedIncarnation,
                sealed,
                layer == Layer.LEGACY ? status : legacyStatus,
                layer == Layer.RAFT ? status : raftStatus,
                generations,
                diskGenerations);
    }

    /** Returns this state with the status of each layer lowered to {@code limit}, if it is higher. */
    public HardState withStatusAtMost(DiskStatus limit) {
        return withStatus(Layer.LEGACY, DiskStatus.min(legacyStatus, limit))
                .withStatus(Layer.RAFT, DiskStatus.min(raftStatus, limit));
    }

    public HardState withDiskGeneration(int nodeId, long generation) {
        DiskGenerations changed = diskGenerations.withGeneration(nodeId, generation);
        return new HardState(
                legacyEpoch,
                raftTerm,
                votedFor,
                votedIncarnation,
                sealed,
                legacyStatus,
                raftStatus,
                generations,
                changed);
    }

    public HardState withGenerations(Generations value) {
        return new HardState(
                legacyEpoch,
                raftTerm,
                votedFor,
                votedIncarnation,
                sealed,
                legacyStatus,
                raftStatus,
                value,
                diskGenerations);
    }
}
