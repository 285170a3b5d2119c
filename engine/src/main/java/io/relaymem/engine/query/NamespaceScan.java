package io.relaymem.engine.query;

import io.relaymem.api.RecallRequest;
import io.relaymem.engine.offheap.HashIndex;
import io.relaymem.engine.offheap.Prefetcher;
import io.relaymem.engine.store.Namespace;
import io.relaymem.engine.store.NamespaceChanges.Change;
import io.relaymem.engine.store.NamespaceTable;
import io.relaymem.engine.store.Shard;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Lists namespace names as they were at one index. The table is unordered, so a page reads all of it, one segment for
 * each hold of a shard's lock. For a name that the writer changes meanwhile, its first change tells whether it existed.
 */
public final class NamespaceScan implements AutoCloseable {
    private final NamespaceTable table;
    private final NamespacePage page;
    private final LongSupplier readableIndex;
    private final Queue<Change> changes = new ConcurrentLinkedQueue<>();
    private final Consumer<Change> listener = changes::add;
    private final Set<ByteBuffer> changedNames = new HashSet<>();
    private final LongArrayList segment = new LongArrayList();
    private final Prefetcher prefetcher = new Prefetcher();
    private long index;
    private int shardIndex;
    private long segmentCursor;

    /** {@code readableIndex} returns the applied index, or throws if the store must not be read. */
    public NamespaceScan(NamespaceTable table, RecallRequest.ListNamespaces request, LongSupplier readableIndex) {
        this.table = table;
        this.page = new NamespacePage(request);
        this.readableIndex = readableIndex;
        table.getChanges().addListener(listener);
    }

    /** Selects and returns the index whose state the scan lists. */
    public long selectIndex() {
        // An entry that changed the table before the listener was added holds a write lock until it is published.
        for (int i = 0; i < NamespaceTable.SHARD_COUNT; i++) {
            table.getShard(i).lockRead();
            table.getShard(i).unlockRead();
        }
        index = readableIndex.getAsLong();
        return index;
    }

    /** Reads one segment, and returns whether the scan is complete. */
    public boolean runStep() {
        Shard shard = table.getShard(shardIndex);
        shard.lockRead();
        try {
            var _ = readableIndex.getAsLong(); // A restore may have freed the table since the last step.
            undoChanges();
            readSegment();
        } finally {
            shard.unlockRead();
        }
        return segmentCursor == 0 && ++shardIndex == NamespaceTable.SHARD_COUNT;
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
                    && !change.isCreation()
                    && page.acceptsName(change.name())) {
                page.addName(change.name());
            }
        }
    }

    private void readSegment() {
        segment.clear();
        segmentCursor = HashIndex.visitSegment(table.getTable(shardIndex), segmentCursor, segment::add);
        for (int i = 0; i < segment.size(); i++) {
            prefetcher.addLine(Namespace.getNameAddress(segment.getLong(i)));
        }
        prefetcher.loadLines();
        for (int i = 0; i < segment.size(); i++) {
            byte[] name = Namespace.copyName(segment.getLong(i));
            if (page.acceptsName(name) && !changedNames.contains(ByteBuffer.wrap(name))) {
                page.addName(name);
            }
        }
    }
}
