package io.relaymem.engine.copy;

import io.relaymem.engine.store.ChangeListener;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.Namespace;
import io.relaymem.engine.store.RecordKey;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the copy of one partition lacks, for the namespaces that its scan has passed. A write appends to its namespace's version
 * index, so one key describes all missing records, and a record that is rewritten many times is sent once.
 */
final class PendingChanges implements ChangeListener {
    /** The changes of one namespace, which are sent in the order of the fields. */
    static final class Changes {
        final byte[] name;
        final boolean isScanned;
        boolean isReset;
        final List<byte[]> deletedIds = new ArrayList<>(0);

        /** The records from this key on are missing. Null if none is. */
        @Nullable
        RecordKey firstKey;

        Changes(byte[] name, boolean isScanned) {
            this.name = name;
            this.isScanned = isScanned;
        }
    }

    private final BitSet slots;
    private final NameScan scan;
    private final int maxItemCount;
    private final LinkedHashMap<ByteBuffer, Changes> changesByName = new LinkedHashMap<>();
    private int deletedIdCount;
    private boolean hasOverflowed;

    PendingChanges(BitSet slots, NameScan scan, int maxItemCount) {
        this.slots = slots;
        this.scan = scan;
        this.maxItemCount = maxItemCount;
    }

    /** Returns whether changes were discarded, because they exceeded {@code maxItemCount} names and ids. */
    boolean hasOverflowed() {
        return hasOverflowed;
    }

    int getItemCount() {
        return changesByName.size() + deletedIdCount;
    }

    @Nullable
    Changes peekFirst() {
        return changesByName.isEmpty() ? null : changesByName.firstEntry().getValue();
    }

    /** Removes the first changes, which are sent. */
    void removeFirst() {
        changesByName.pollFirstEntry();
    }

    byte[] removeDeletedId(Changes changes) {
        deletedIdCount--;
        return changes.deletedIds.removeLast();
    }

    /** Puts a namespace that the scan has just found before all others. */
    void addScannedName(byte[] name) {
        Changes changes = new Changes(name, /* isScanned= */ true);
        changes.isReset = true;
        changes.firstKey = RecordKey.FIRST;
        changesByName.putFirst(ByteBuffer.wrap(name), changes);
    }

    @Override
    public void onNamespaceReset(long namespace) {
        Changes changes = findOrAddChanges(namespace);
        if (changes != null) {
            deletedIdCount -= changes.deletedIds.size();
            changes.deletedIds.clear();
            changes.isReset = true;
            changes.firstKey = RecordKey.FIRST;
        }
    }

    @Override
    public void onRecordAdded(long namespace, long record) {
        Changes changes = findOrAddChanges(namespace);
        if (changes != null && changes.firstKey == null) {
            changes.firstKey = RecordKey.of(record);
        }
    }

    @Override
    public void onRecordDeleted(long namespace, long record) {
        Changes changes = findOrAddChanges(namespace);
        if (changes != null && changes.deletedIds.size() == maxItemCount / 2) {
            // Sending the rest of the namespace again is cheaper than sending all slots again.
            onNamespaceReset(namespace);
        } else if (changes != null && !changes.isReset) {
            changes.deletedIds.add(MemoryRecord.copyId(record));
            deletedIdCount++;
        }
    }

    private @Nullable Changes findOrAddChanges(long namespace) {
        if (!slots.get(Namespace.getSlot(namespace)) || hasOverflowed) {
            return null;
        }
        if (getItemCount() >= maxItemCount) {
            hasOverflowed = true;
            changesByName.clear();
            return null;
        }
        byte[] name = Namespace.copyName(namespace);
        if (!scan.hasPassed(namespace, name)) {
            return null;
        }
        Changes changes = changesByName.get(ByteBuffer.wrap(name));
        if (changes == null) {
            changes = new Changes(name, /* isScanned= */ false);
            changesByName.put(ByteBuffer.wrap(name), changes);
        }
        return changes;
    }
}
