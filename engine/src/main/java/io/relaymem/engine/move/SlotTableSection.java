package io.relaymem.engine.move;

import io.relaymem.engine.format.StableHash;
import io.relaymem.engine.store.SummarySection;
import java.nio.ByteBuffer;

/** Holds a state's {@link SlotTable}. The submitting thread replaces it before it publishes the entry's index. */
public final class SlotTableSection implements SummarySection {
    private volatile SlotTable table = SlotTable.UNINITIALIZED;

    /** Any thread may call this. */
    public SlotTable getTable() {
        return table;
    }

    public void setTable(SlotTable newTable) {
        table = newTable;
    }

    @Override
    public byte[] encodeSection() {
        return table.isInitialized() ? table.encode() : new byte[0];
    }

    @Override
    public void restoreSection(ByteBuffer input) {
        table = SlotTable.decode(input);
    }

    /** Takes time in proportion to the number of slot ranges. */
    @Override
    public long getSectionDigest() {
        return table.isInitialized() ? StableHash.HASHER.hashBytesToLong(table.encode()) : 0;
    }
}
