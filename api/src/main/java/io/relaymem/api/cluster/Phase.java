package io.relaymem.api.cluster;

/** The migration phase. */
public enum Phase {
    /** Not a phase of the cluster: this node is loading, or has lost its disk and not yet learnt the phase again. */
    UNKNOWN(Owner.NONE),
    LEGACY(Owner.LEGACY),
    SHADOW(Owner.LEGACY),
    SEALING(Owner.NONE),
    RAFT(Owner.RAFT),
    FINALIZED(Owner.RAFT);

    private final Owner owner;

    Phase(Owner owner) {
        this.owner = owner;
    }

    public Owner getOwner() {
        return owner;
    }
}
