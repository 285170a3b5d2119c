package io.relaymem.consensus.view;

/** The migration phase. */
public enum Phase {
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
