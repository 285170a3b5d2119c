package io.relaymem.consensus.port;

import io.relaymem.consensus.request.WriteOutcome;
import java.nio.ByteBuffer;

/**
 * The deterministic consumer of the committed history. It receives each client-visible index once, in order, through
 * one of the apply methods. Timestamps never decrease. Buffers are little-endian, are valid only during the call, and
 * must be read with absolute offsets.
 */
public interface StateMachine {
    /**
     * Announces a committed write that {@link #applyWrite} will receive after those announced before it, unless a snapshot
     * replaces the state first. Its buffer stays valid until then. This is only a hint, and changes no result.
     */
    void prefetchWrite(ByteBuffer buffer, int offset, int length);

    WriteOutcome.Applied applyWrite(
            long epoch, long index, long timestampMs, ByteBuffer buffer, int offset, int length);

    /**
     * Expires all memories in {@code slots} up to {@code timestampMs}. An entry without slots stems from an earlier
     * release, and may expire memories in any slots.
     */
    void applyExpiry(long index, long timestampMs, int[] slots);

    /** Applies an operator's change, or a new leader's {@link #encodeSettings}, which count only in the first entry. */
    void applySettings(long index, ByteBuffer buffer, int offset, int length);

    /** Sets the wall offset: what is added to a timestamp to obtain the time that clients see. */
    void applyWallOffset(long index, long timestampMs, long offsetMs);

    long getWallOffsetMs();

    /** Returns the last wall offset that had lasted for long at {@code timestampMs}, or 0. */
    long getStableWallOffsetMs(long timestampMs);

    /** Advances the applied index over a control entry. */
    void applyControl(long index);

    /** Returns this node's configured settings that affect applying, such as {@code max-memory}. */
    byte[] encodeSettings();

    /** Returns the earliest expiry time of any memory, or {@link Long#MAX_VALUE}. Takes constant time. */
    long getNextExpiryMs();

    /** Returns the hash slots with a memory that expires at or before {@code timestampMs}. */
    int[] findDueSlots(long timestampMs);

    /** Returns whether {@link #freeGarbage} has work. Takes constant time. */
    boolean hasGarbage();

    /** Frees a bounded part of the expired and forgotten memories. This changes no result and no digest. */
    void freeGarbage();

    /** Returns a digest of the whole applied state. Takes constant time. */
    long getDigest();
}
