package io.relaymem.consensus.request;

/**
 * An operator's request to add or remove a node.
 *
 * @param address the address of the new machine, or the last one of the removed node; only the host interprets it
 */
public record MembershipRequest(Kind kind, int nodeId, String address) {
    /** What happens to the node. An added one is a learner until the leader promotes it. */
    public enum Kind {
        ADD,
        REMOVE
    }
}
