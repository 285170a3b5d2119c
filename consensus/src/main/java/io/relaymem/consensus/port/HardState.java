package io.relaymem.consensus.port;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.config.DiskGenerations;
import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.view.NodeVersions;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * The durable state of a node apart from its logs.
 *
 * @param votedFor 0 if the node has not voted in the term
 * @param knownVerdicts the encoded verdicts on all nodes' digests; empty until a difference is known after the handoff began
 * @param diskVersion the highest cluster version whose data the disk may hold; see {@link NodeVersions}
 */
public record HardState(
        long legacyEpoch,
        long raftTerm,
        int votedFor,
        long votedIncarnation,
        boolean sealed,
        DiskStatus legacyStatus,
        DiskStatus raftStatus,
        Generations generations,
        DiskGenerations diskGenerations,
        DigestVerdict digestVerdict,
        ByteBuffer knownVerdicts,
        int diskVersion) {
    /** The state before the first record of a WAL. */
    public static final HardState INITIAL = new HardState(
            0,
            0,
            0,
            0,
            false,
            DiskStatus.CURRENT,
            DiskStatus.CURRENT,
            Generations.INITIAL,
            DiskGenerations.INITIAL,
            DigestVerdict.NONE,
            ByteBuffer.allocate(0),
            NodeVersions.FIRST_VERSION);

    /** The state of a newly formatted disk. */
    public static final HardState FORMATTED = INITIAL.withDiskVersion(NodeVersions.NEWEST_VERSION);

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
                ? copyWith(copy -> copy.legacyEpoch = epoch)
                : copyWith(copy -> copy.raftTerm = epoch).withVote(0, 0);
    }

    public HardState withVote(int nodeId, long incarnation) {
        return copyWith(copy -> {
            copy.votedFor = nodeId;
            copy.votedIncarnation = incarnation;
        });
    }

    public HardState withSeal() {
        return copyWith(copy -> copy.sealed = true);
    }

    public HardState withStatus(Layer layer, DiskStatus status) {
        return layer == Layer.LEGACY
                ? copyWith(copy -> copy.legacyStatus = status)
                : copyWith(copy -> copy.raftStatus = status);
    }

    /** Returns this state with the status of each layer lowered to {@code limit}, if it is higher. */
    public HardState withStatusAtMost(DiskStatus limit) {
        return withStatus(Layer.LEGACY, DiskStatus.min(legacyStatus, limit))
                .withStatus(Layer.RAFT, DiskStatus.min(raftStatus, limit));
    }

    public HardState withDiskGeneration(int nodeId, long generation) {
        return copyWith(copy -> copy.diskGenerations = diskGenerations.withGeneration(nodeId, generation));
    }

    public HardState withGenerations(Generations value) {
        return copyWith(copy -> {
            copy.generations = value;
            copy.diskGenerations = diskGenerations.resetReplacedMachines(generations, value);
        });
    }

    public HardState withDigestVerdict(DigestVerdict value) {
        return copyWith(copy -> copy.digestVerdict = value);
    }

    public HardState withKnownVerdicts(ByteBuffer value) {
        return copyWith(copy -> copy.knownVerdicts = value);
    }

    public HardState withDiskVersion(int value) {
        return copyWith(copy -> copy.diskVersion = value);
    }

    private HardState copyWith(Consumer<Builder> change) {
        Builder copy = new Builder();
        change.accept(copy);
        return copy.build();
    }

    /** A mutable copy of this state. */
    private final class Builder {
        long legacyEpoch = legacyEpoch();
        long raftTerm = raftTerm();
        int votedFor = votedFor();
        long votedIncarnation = votedIncarnation();
        boolean sealed = sealed();
        DiskStatus legacyStatus = legacyStatus();
        DiskStatus raftStatus = raftStatus();
        Generations generations = generations();
        DiskGenerations diskGenerations = diskGenerations();
        DigestVerdict digestVerdict = digestVerdict();
        ByteBuffer knownVerdicts = knownVerdicts();
        int diskVersion = diskVersion();

        HardState build() {
            return new HardState(
                    legacyEpoch,
                    raftTerm,
                    votedFor,
                    votedIncarnation,
                    sealed,
                    legacyStatus,
                    raftStatus,
                    generations,
                    diskGenerations,
                    digestVerdict,
                    knownVerdicts,
                    diskVersion);
        }
    }
}
