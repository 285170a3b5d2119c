package io.relaymem.engine.compat;

import static io.relaymem.engine.offheap.NativeMemory.getLong;

import io.relaymem.api.HashSlots;
import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.format.Command;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.Fingerprints;
import io.relaymem.engine.store.RequestIdExport;
import io.relaymem.engine.store.RequestIdImport;
import io.relaymem.engine.store.RequestIdTable;
import io.relaymem.engine.store.ResultLayout;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.BitSet;

/**
 * Reads the {@link Version2RequestIds} for a move. They have no slot, so the target gets all, as evicted ids: a watermark for the
 * UUIDv7 ids, and the fingerprints of the others. No id is added at cluster version 2, so one pass suffices.
 */
public final class Version2IdExport implements RequestIdExport.Sink {
    private final Version2RequestIds ids;
    private final RequestIdExport export;
    private final ResultLayout layout = new Version2ResultLayout();
    private final LongArrayList fingerprints = new LongArrayList();
    private long watermarkMs;
    private boolean isComplete;

    public Version2IdExport(RequestIdTable table) {
        BitSet allSlots = new BitSet();
        allSlots.set(0, HashSlots.SLOT_COUNT);
        ids = table.getVersion2Ids();
        export = new RequestIdExport(table, RequestIdTable.VERSION_2_PARTITION, allSlots);
        watermarkMs = ids.getWatermarkMs();
    }

    public boolean isComplete() {
        return isComplete;
    }

    /** Reads about {@code budgetBytes}, and returns the watermark followed by the fingerprints, or no byte if it found no id. */
    public byte[] exportIds(int budgetBytes) {
        fingerprints.clear();
        isComplete = export.exportIds(budgetBytes, this);
        if (fingerprints.isEmpty() && watermarkMs == Command.NO_REQUEST_TIME) {
            return new byte[0];
        }
        ByteBuffer output =
                Buffers.allocate((1 + fingerprints.size()) * Long.BYTES).putLong(watermarkMs);
        fingerprints.forEach(output::putLong);
        return Buffers.readArray(output.flip(), output.limit());
    }

    /** Adds what {@link #exportIds} has returned. No other write may run meanwhile. */
    public static void importIds(EngineState state, long timestampMs, byte[] exported) {
        ByteBuffer input = Buffers.wrap(exported);
        state.getRequestIds().getVersion2Ids().raiseWatermark(input.getLong());
        RequestIdImport target = new RequestIdImport(state, RequestIdTable.VERSION_2_PARTITION, timestampMs);
        while (input.hasRemaining()) {
            target.addEntry(RequestIdExport.Kind.FINGERPRINT, Buffers.readArray(input, Fingerprints.BYTES));
        }
    }

    @Override
    public void addEntry(RequestIdExport.Kind kind, long address) {
        if (kind == RequestIdExport.Kind.DEFERRED_UUID) {
            coverSecond(getLong(address + Long.BYTES));
        } else if (kind == RequestIdExport.Kind.RESULT && ids.getPartition().hasRequestTime(address)) {
            watermarkMs = Math.max(watermarkMs, layout.getRequestTimeMs(address));
        } else {
            addFingerprint(getLong(address));
        }
    }

    @Override
    public void addFingerprint(long fingerprint) {
        fingerprints.add(fingerprint);
    }

    @Override
    public void addInterval(int slot, long interval) {
        coverSecond(ids.getPartition().getIntervals().getLatestSecond());
    }

    private void coverSecond(long second) {
        watermarkMs = Math.max(watermarkMs, (second + 1) * ResultLayout.MS_PER_SECOND - 1);
    }
}
