package io.relaymem.engine.query;

import io.relaymem.api.RecallRequest;
import io.relaymem.engine.store.Expirer;
import io.relaymem.engine.store.Expiry;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.NamespaceChanges.Change;
import io.relaymem.engine.store.NamespaceChanges.NameChange;
import io.relaymem.engine.store.NamespaceChanges.TimesChange;
import io.relaymem.engine.store.NamespaceShard;
import io.relaymem.engine.store.NamespaceTable;
import io.relaymem.engine.store.NamespaceTree;
import io.relaymem.engine.store.SlotTimes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/**
 * Lists the namespace names of one partition as they were at one index. It reads each shard in order until a name is
 * beyond the page, and releases the lock between steps. For a name that has changed since that index, its first change
 * tells whether it existed.
 */
final class NamespaceScan implements NamespaceTree.Visitor, Consumer<Change> {
    private static final int MAX_NAMES_PER_STEP = 32;

    private final NamespaceTable table;
    private final Expirer expirer;
    private final NamespacePage page;
    private final MemoryStore memories;
    private final Consumer<MemoryStore> openCheck;
    private final Queue<Change> changes = new ConcurrentLinkedQueue<>();
    private final Set<ByteBuffer> changedNames = new HashSet<>();
    private final byte[] firstName;
    private byte[] nextName;
    private long index;
    private SlotTimes slotTimes;
    private int shardIndex;
    private int stepNameCount;

    /** Adds the names to {@code page}. {@code openCheck} throws if the store must not be read. */
    NamespaceScan(
            MemoryStore memories,
            RecallRequest.ListNamespaces request,
            NamespacePage page,
            Consumer<MemoryStore> openCheck) {
        this.memories = memories;
        this.table = memories.getNamespaces();
        this.expirer = memories.getExpirer();
        this.slotTimes = expirer.getSlotTimes();
        this.page = page;
        this.openCheck = openCheck;
        firstName = computeFirstName(request);
        nextName = firstName;
        table.getChanges().addListener(this);
    }

    /** Selects the state to list. {@code commonIndex} is the state's applied index, read after this scan was created. */
    void selectIndex(long commonIndex) {
        index = commonIndex;
        slotTimes = expirer.getSlotTimes();
        for (Change change : changes) {
            if (change.index() > index && change instanceof TimesChange timesChange) {
                slotTimes = slotTimes.revertSlots(timesChange.slots(), timesChange.previousTimes());
            }
        }
    }

    /** Reads some names of each shard until one has more, and returns whether the scan is complete. */
    boolean runStep() {
        while (shardIndex < NamespaceTable.SHARD_COUNT && tryCompleteShard()) {
            nextName = firstName;
            shardIndex++;
        }
        return shardIndex == NamespaceTable.SHARD_COUNT;
    }

    private boolean tryCompleteShard() {
        NamespaceShard shard = table.getShard(shardIndex);
        shard.lockRead();
        try {
            openCheck.accept(memories); // A restore may have freed the table since the last step.
            undoChanges();
            stepNameCount = 0;
            table.getTree(shardIndex).visitNames(nextName, slotTimes.getCommonTimeMs(), this);
        } finally {
            shard.unlockRead();
        }
        return stepNameCount < MAX_NAMES_PER_STEP;
    }

    void close() {
        table.getChanges().removeListener(this);
    }

    private void undoChanges() {
        for (Change next = changes.poll(); next != null; next = changes.poll()) {
            if (next.index() > index
                    && next instanceof NameChange change
                    && changedNames.add(ByteBuffer.wrap(change.name()))
                    && change.existedAt(slotTimes)
                    && page.acceptsName(change.name())) {
                page.addName(change.name(), change.expiresAtMs());
            }
        }
    }

    @Override
    public void accept(Change change) {
        changes.add(change);
    }

    @Override
    public boolean visitNamespace(long namespace, byte[] name) {
        if (!page.acceptsName(name)) {
            return false;
        }
        if (!Expiry.isNamespaceExpired(namespace, slotTimes) && !changedNames.contains(ByteBuffer.wrap(name))) {
            page.addName(name, Expiry.getNamespaceExpiryMs(namespace));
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
