package io.relaymem.server.request;

/**
 * Counts a large reply against the {@link ClientBudget} while a worker encodes it. One reply can have 128 MiB, so the
 * workers together could otherwise take the direct memory that the log and the peer connections need.
 */
final class ReplyReservation {
    private final ClientBudget budget;
    private int reservedBytes;

    ReplyReservation(ClientBudget budget) {
        this.budget = budget;
    }

    /** Returns whether there is space to continue a reply that has reached {@code byteCount}. */
    boolean tryReserveBytes(int byteCount) {
        boolean hasSpace = budget.tryReserveReplyBytes(reservedBytes, byteCount);
        reservedBytes = hasSpace ? byteCount : 0;
        return hasSpace;
    }

    void releaseBytes() {
        budget.releaseReplyBytes(reservedBytes);
        reservedBytes = 0;
    }
}
