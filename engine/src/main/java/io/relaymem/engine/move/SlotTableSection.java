package io.relaymem.engine.move;

import io.relaymem.engine.format.StableHash;
import io.relaymem.engine.store.SummarySection;
import java.nio.ByteBuffer;

/** Holds a state's {@link SlotTable}. The submitting thread replaces it before it publishes the entry's index. */
public final class SlotTableSection implements SummarySection {
    private volatile SlotTable table = SlotTable.UNINITIALIZED;

    /** The replica reads the digest after each batch of entries, so it is not computed then. */
    private long digest;

    /** Any thread may call this. */
    public SlotTable getTable() {
        return table;
    }

    public void setTable(SlotTable newTable) {
        digest = newTable.isInitialized() ? StableHash.HASHER.hashBytesToLong(newTable.encode()) : 0;
        table = newTable;
    }

    @Override
    public byte[] encodeSection() {
        return table.isInitialized() ? table.encode() : new byte[0];
    }

    @Override
    public void restoreSection(ByteBuffer input) {
        setTable(SlotTable.decode(input));
    }

    @Override
    public long getSectionDigest() {
        return digest;
    }
}
