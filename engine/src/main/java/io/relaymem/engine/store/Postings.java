package io.relaymem.engine.store;

import com.dynatrace.hash4j.hashing.Hasher64;
import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.ByteKeyIndex;
import io.relaymem.engine.offheap.FixedKeyIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The inverted indexes of one partition's large namespaces. A field gets one when a scan has had to test it, and the
 * writer then builds it in small steps. They change no result, so each node has its own, and no snapshot holds them.
 */
public final class Postings {
    /** In a smaller namespace, the signatures find a tag quickly enough. */
    public static final int MIN_MEMORY_COUNT = 4_096;

    /** The threshold for a metadata key, which a scan has to parse in each record. */
    public static final int MIN_METADATA_MEMORY_COUNT = 256;

    static final int RECORDS_PER_IDLE_STEP = 128;

    /** With these, a build also ends on a node that is never idle. */
    static final int RECORDS_PER_WRITE = 8;

    /** Each field costs a write about a microsecond. */
    private static final int MAX_FIELDS_PER_NAMESPACE = 16;

    /** With the limit above, this bounds the heap. */
    private static final int MAX_NAMESPACE_COUNT = 1_024;

    /** The rest is reserved for namespaces from {@link #MIN_MEMORY_COUNT} memories on. */
    private static final int MAX_SMALL_NAMESPACE_COUNT = 768;

    private final Map<Long, List<FieldPostings>> fieldsByNamespace = new ConcurrentHashMap<>();
    private final Queue<FieldPostings> incompleteFields = new ConcurrentLinkedQueue<>();
    private final Hasher64 termHasher;
    private final TermTables tables;
    private final PostingsBudget budget;

    Postings(Allocator allocator, Hasher64 tableHasher, ByteKeyIndex ids, PostingsBudget budget) {
        this.budget = budget;
        termHasher = tableHasher;
        // Terms are hashes with a secret seed already.
        tables = new TermTables(allocator, new FixedKeyIndex(allocator, 0, Long.BYTES), ids);
    }

    /** The terms of one field of a record. Only the writer calls it. */
    public interface TermReader {
        /** Adds the hash of each term, in any order and possibly repeated. */
        void collectTerms(long record, LongArrayList terms);
    }

    /** Returns the function with which terms must be hashed. */
    public Hasher64 getTermHasher() {
        return termHasher;
    }

    /** Returns the postings of a field, even if they are incomplete, or null. The caller is the writer or has the lock. */
    public @Nullable FieldPostings findField(long namespace, String name) {
        for (FieldPostings field : getFields(namespace)) {
            if (field.getName().equals(name)) {
                return field;
            }
        }
        return null;
    }

    /** Queues a field for its build, and returns false if it is present or a limit is reached. */
    synchronized boolean addField(long namespace, String name, TermReader reader) {
        List<FieldPostings> fields = new ArrayList<>(getFields(namespace));
        int maxNamespaceCount = Namespace.getMemoryCount(namespace) < MIN_MEMORY_COUNT
                ? MAX_SMALL_NAMESPACE_COUNT
                : MAX_NAMESPACE_COUNT;
        boolean isFull = fields.isEmpty()
                ? fieldsByNamespace.size() >= maxNamespaceCount
                : fields.size() >= MAX_FIELDS_PER_NAMESPACE;
        if (isFull || budget.isExceeded() || findField(namespace, name) != null) {
            return false;
        }
        fields.add(new FieldPostings(tables, namespace, name, reader));
        fieldsByNamespace.put(namespace, fields);
        return incompleteFields.add(fields.getLast());
    }

    /** Any thread may call this. */
    boolean hasIncompleteField() {
        return !incompleteFields.isEmpty();
    }

    /** Indexes or frees about {@code recordCount} records for the oldest incomplete field, if there is one. It needs no lock. */
    void buildStep(int recordCount) {
        FieldPostings field = incompleteFields.peek();
        if (field == null) {
            return;
        }
        long previousBytes = tables.allocator().getAllocatedBytes();
        if (!Namespace.isDropped(field.getNamespace()) && !field.isDiscarded() && budget.isExceeded()) {
            field.discard();
        }
        if (Namespace.isDropped(field.getNamespace()) || field.runStep(recordCount)) {
            incompleteFields.remove();
        }
        countGrowth(previousBytes);
    }

    void addRecord(long namespace, long record, long idHash) {
        if (!fieldsByNamespace.isEmpty()) {
            for (FieldPostings field : getFields(namespace)) {
                long previousBytes = tables.allocator().getAllocatedBytes();
                field.addRecord(record, idHash);
                // One field at a time, since freeing it may suffice. A build checks the budget itself.
                if (countGrowth(previousBytes) > 0
                        && budget.isExceeded()
                        && field.isComplete()
                        && incompleteFields.isEmpty()) {
                    field.discard();
                    incompleteFields.add(field);
                }
            }
        }
    }

    void removeRecord(long namespace, long record, long idHash) {
        if (!fieldsByNamespace.isEmpty()) {
            long previousBytes = tables.allocator().getAllocatedBytes();
            getFields(namespace).forEach(field -> field.removeRecord(record, idHash));
            countGrowth(previousBytes);
        }
    }

    void relocateRecord(long namespace, long previousAddress, long record) {
        if (!fieldsByNamespace.isEmpty()) {
            getFields(namespace).forEach(field -> field.relocateRecord(previousAddress, record));
        }
    }

    /** Precedes the freeing of a dropped namespace, which has no record left. */
    void removeNamespace(long namespace) {
        for (FieldPostings field : getFields(namespace)) {
            incompleteFields.remove(field);
            long previousBytes = tables.allocator().getAllocatedBytes();
            field.freeTable();
            countGrowth(previousBytes);
        }
        fieldsByNamespace.remove(namespace);
    }

    /** Counts and returns what the allocator has given out since it had {@code previousBytes}. */
    private long countGrowth(long previousBytes) {
        long addedBytes = tables.allocator().getAllocatedBytes() - previousBytes;
        budget.addBytes(addedBytes);
        return addedBytes;
    }

    private List<FieldPostings> getFields(long namespace) {
        return fieldsByNamespace.getOrDefault(namespace, List.of());
    }
}
