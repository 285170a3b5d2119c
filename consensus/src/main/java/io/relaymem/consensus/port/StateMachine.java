package io.relaymem.consensus.port;

import io.relaymem.consensus.message.DigestSample;
import io.relaymem.consensus.request.WriteOutcome;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic consumer of the committed history. It receives each client-visible index once, in order, through
 * one of the submit or apply methods. Timestamps never decrease. Buffers are little-endian, and must be read with
 * absolute offsets.
 *
 * <p>Submitted entries are applied later, those of different hash slots in any order, with the results of applying them in
 * order. The state machine is <i>idle</i> while {@link #getPendingBytes} is 0. Settings, wall offsets, expiries without
 * slots, digests and snapshots require that.
 */
public interface StateMachine {
    /** The buffer must stay valid until the state machine is next idle. {@code callback} runs on the caller's thread. */
    void submitWrite(
            long epoch,
            long index,
            long timestampMs,
            ByteBuffer buffer,
            int offset,
            int length,
            @Nullable Consumer<WriteOutcome.Applied> callback);

    /**
     * Expires all memories in {@code slots} up to {@code timestampMs}. An entry without slots stems from an earlier
     * release, and may expire memories in any slots.
     */
    void submitExpiry(long index, long timestampMs, int[] slots);

    /**
     * Starts or continues to apply the submitted entries, and calls the callbacks of the applied ones. Returns whether
     * another call is due at once. Otherwise the host polls the replica when more entries are applied.
     */
    boolean pollEntries();

    /** Returns the size of the submitted entries that {@link #pollEntries} has not found applied. */
    long getPendingBytes();

    /** Returns whether more pending entries would slow the applying. It is false while the state machine is idle. */
    boolean isCongested();

    /** Returns an index through which all entries are applied. */
    long getAppliedIndex();

    /** Returns the lowest index that a later recall in {@code slot} can return. */
    long getAppliedIndex(int slot);

    /** Returns an index at or above the last pending entry that can change a namespace in {@code slot}. */
    long getLastChangeIndex(int slot);

    /** Applies an operator's change, or a result of {@link #encodeSettings}, of which only the cluster version counts after the first entry. */
    void applySettings(long index, ByteBuffer buffer, int offset, int length);

    /** Sets the wall offset: what is added to a timestamp to obtain the time that clients see. */
    void applyWallOffset(long index, long timestampMs, long offsetMs);

    long getWallOffsetMs();

    /** Returns the last wall offset that had lasted for long at {@code timestampMs}, or 0. */
    long getStableWallOffsetMs(long timestampMs);

    /** Advances over a control entry. It requires no idle state machine. */
    void applyControl(long index);

    /** Returns this node's configured settings that affect applying, such as {@code max-memory}, with {@code clusterVersion}. */
    byte[] encodeSettings(int clusterVersion);

    /** Returns the highest cluster version of the applied settings. */
    int getClusterVersion();

    /** Returns whether {@code command} may set an expiry time. */
    boolean hasTtl(byte[] command);

    /** Returns the wall time in the request id of {@code command}, or a negative value if it has none. */
    long readRequestTimeMs(byte[] command);

    /** Returns whether a result with {@code status} is stored under its request id, so that no retry is executed. */
    boolean isResultStored(int status);

    /** Returns a collision-resistant hash of all bytes of {@code command}. */
    byte[] hashCommand(byte[] command);

    /**
     * Returns {@code command} or, if the applied state shows that it will not be executed, an equivalent without its data. A
     * retry must not return data to the log that was removed and erased since.
     */
    byte[] stripRepeatedCommand(byte[] command);

    /** Estimates how many stored bytes {@code command} rewrites, which its own size does not bound. */
    long estimateRewrittenBytes(byte[] command);

    /** Returns the earliest expiry time that needs an entry, or {@link Long#MAX_VALUE}. Takes constant time. */
    long getNextExpiryMs();

    /** Returns the earliest expiry time in the applied state of {@code slot}, or {@link Long#MAX_VALUE}. */
    long getNextExpiryMs(int slot);

    /** Makes linearizable recalls fail that meet a memory which is due at the time from the thread-safe {@code source}. */
    void setOverdueTimeSource(LongSupplier source);

    /** Returns the hash slots with a memory that expires at or before {@code timestampMs}. */
    int[] findDueSlots(long timestampMs);

    /** Returns whether {@link #freeGarbage} has work. Takes constant time. */
    boolean hasGarbage();

    /** Frees a bounded part of the expired and forgotten memories. This changes no result and no digest. */
    void freeGarbage();

    /** Returns a digest of the whole applied state. Takes constant time. */
    long getDigest();

    /**
     * Returns the digest of the memories alone, at a recent index that the entries' timestamps select. It requires no idle state
     * machine, and takes constant time.
     */
    DigestSample getMemorySample();
}
