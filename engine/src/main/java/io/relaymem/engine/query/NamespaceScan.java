package io.relaymem.engine.query;

import io.relaymem.api.RecallRequest;
import io.relaymem.engine.store.Expirer;
import io.relaymem.engine.store.Expiry;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.NamespaceChanges.Change;
import io.relaymem.engine.store.NamespaceTable;
import io.relaymem.engine.store.Shard;
import io.relaymem.engine.store.SlotTimes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Lists namespace names as they were at one index. It reads each shard in order until a name is beyond the page, and
 * releases the lock between steps. For a name that the writer changes meanwhile, its first change tells whether it existed.
 */
public final class NamespaceScan implements AutoCloseable {
    private static final int MAX_NAMES_PER_STEP = 32;

    private final NamespaceTable table;
    private final Expirer expirer;
    private final NamespacePage page;
    private final LongSupplier readableIndex;
    private final Queue<Change> changes = new ConcurrentLinkedQueue<>();
    private final Consumer<Change> listener = changes::add;
    private final Set<ByteBuffer> changedNames = new HashSet<>();
    private final byte[] firstName;
    private byte[] nextName;
    private long index;
    private SlotTimes slotTimes;
    private int shardIndex;
    private int stepNameCount;

    /** {@code readableIndex} returns the applied index, or throws if the store must not be read. */
    public NamespaceScan(MemoryStore memories, RecallRequest.ListNamespaces request, LongSupplier readableIndex) {
        this.table = memories.getNamespaces();
        this.expirer = memories.getExpirer();
        this.slotTimes = expirer.getSlotTimes();
        this.page = new NamespacePage(request);
        this.readableIndex = readableIndex;
        firstName = computeFirstName(request);
        nextName = firstName;
        table.getChanges().addListener(listener);
    }

    /** Selects and returns the index whose state the scan lists. */
    public long selectIndex() {
        // An entry that changed the table before the listener was added holds a write lock until it is published.
        for (int i = 0; i < NamespaceTable.SHARD_COUNT; i++) {
            table.getShard(i).lockRead();
            table.getShard(i).unlockRead();
        }
        // An expiry entry publishes its times directly before its index.
        do {
            Thread.onSpinWait();
            slotTimes = expirer.getSlotTimes();
            index = readableIndex.getAsLong();
        } while (slotTimes.getIndex() > index
                || slotTimes.getIndex() != expirer.getSlotTimes().getIndex());
        return index;
    }

    /** Reads some names of one shard, and returns whether the scan is complete. */
    public boolean runStep() {
        Shard shard = table.getShard(shardIndex);
        shard.lockRead();
        try {
            var _ = readableIndex.getAsLong(); // A restore may have freed the table since the last step.
            undoChanges();
            stepNameCount = 0;
            table.getTree(shardIndex).visitNames(nextName, slotTimes.getCommonTimeMs(), this::visitName);
        } finally {
            shard.unlockRead();
        }
        if (stepNameCount == MAX_NAMES_PER_STEP) {
            return false;
        }
        nextName = firstName;
        return ++shardIndex == NamespaceTable.SHARD_COUNT;
    }

    public NamespacePage getPage() {
        return page;
    }

    @Override
    public void close() {
        table.getChanges().removeListener(listener);
    }

    private void undoChanges() {
        for (Change change = changes.poll(); change != null; change = changes.poll()) {
            if (change.previousIndex() >= index
                    && changedNames.add(ByteBuffer.wrap(change.name()))
                    && change.existedAt(slotTimes)
                    && page.acceptsName(change.name())) {
                page.addName(change.name());
            }
        }
    }

    /** Returns whether the step continues. */
    private boolean visitName(long namespace, byte[] name) {
        if (!page.acceptsName(name)) {
            return false;
        }
        if (!Expiry.isNamespaceExpired(namespace, slotTimes) && !changedNames.contains(ByteBuffer.wrap(name))) {
            page.addName(name);
        }
        nextName = computeSuccessor(name);
        return ++stepNameCount < MAX_NAMES_PER_STEP;
    }

    /** Returns the lowest name that has the prefix or sorts after it, and that follows the cursor. */
    private static byte[] computeFirstName(RecallRequest.ListNamespaces request) {
        byte[] cursor = request.cursor();
        return cursor == null || Arrays.compareUnsigned(cursor, request.prefix()) < 0
                ? request.prefix()
                : computeSuccessor(cursor);
    }

    private static byte[] computeSuccessor(byte[] name) {
        return Arrays.copyOf(name, name.length + 1);
    }
}
