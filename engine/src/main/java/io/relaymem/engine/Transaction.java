package io.relaymem.engine;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.api.MemoryTimes;
import io.relaymem.engine.format.Command;
import io.relaymem.engine.format.MemoryBody;
import io.relaymem.engine.format.Mutation;
import io.relaymem.engine.query.FilteredDeletion;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.MemoryStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The changes of one write. Its operations are staged in order, and nothing is stored unless all of them succeed. */
final class Transaction {
    /** The staged state of one id. */
    private static final class StagedMemory {
        final byte[] id;
        final long storedRecord;

        /** 0 if the memory is absent, as in {@code if_version}. */
        long version;

        /** Whether an operation has deleted the memory, so that a later one creates a new memory. */
        boolean wasDeleted;

        long createdAtMs;
        long updatedAtMs;
        long expiresAtMs = MemoryRecord.NO_EXPIRY;

        /** A view of the command or of {@link #storedRecord}. Null if the memory is absent or unchanged. */
        @Nullable
        UnsafeBuffer body;

        /** Merged into {@link #body} only when it is stored, because a batch's merged bodies can take over 100 MB. */
        final List<Mutation> updates = new ArrayList<>(0);

        StagedMemory(byte[] id, long storedRecord) {
            this.id = id;
            this.storedRecord = storedRecord;
            if (storedRecord != NULL) {
                version = MemoryRecord.getVersion(storedRecord);
                createdAtMs = MemoryRecord.getCreatedAtMs(storedRecord);
                expiresAtMs = MemoryRecord.getExpiresAtMs(storedRecord);
            }
        }

        void markAbsent() {
            version = 0;
            body = null;
            wasDeleted = true;
        }

        int computeLogicalBytes() {
            if (body == null) {
                return 0;
            }
            int byteCount = MemoryBody.getLogicalBytes(body);
            int replacedMask = 0;
            for (int i = updates.size() - 1; i >= 0; i--) {
                int fieldMask = updates.get(i).fieldMask() & ~replacedMask;
                byteCount += MemoryBody.computeFieldBytes(updates.get(i).body(), fieldMask)
                        - MemoryBody.computeFieldBytes(body, fieldMask);
                replacedMask |= fieldMask;
            }
            return byteCount;
        }
    }

    private final EngineState state;
    private final MemoryStore memories;
    private final byte[] namespaceName;
    private final int slot;
    private final int commandVersion;
    private final long index;
    private final long timestampMs;
    private final long wallClockMs;

    /** By descending id, the order in which records of one version enter the version index. */
    private final List<StagedMemory> staged = new ArrayList<>(1);

    private long namespace;
    private int count;
    private @Nullable FilteredDeletion deletion;

    Transaction(EngineState state, MemoryStore memories, Command command, long index, long timestampMs) {
        this.state = state;
        this.memories = memories;
        this.namespaceName = command.namespace();
        this.slot = command.getSlot();
        this.commandVersion = command.version();
        this.index = index;
        this.timestampMs = timestampMs;
        this.wallClockMs = state.getWallOffset().toWallClockMs(timestampMs);
        this.namespace = memories.findNamespace(namespaceName);
    }

    /** {@code canAddBytes} tests a change of the logical bytes against max-memory. {@link #runStep} must follow. */
    WriteStatus execute(List<Mutation> mutations, LongPredicate canAddBytes) {
        for (int i = 0; i < mutations.size(); i++) {
            if (mutations.get(i).isForgetAll()) {
                forgetAll(mutations.get(i));
                return WriteStatus.OK;
            }
            WriteStatus status = stageMutation(mutations.get(i));
            if (status != WriteStatus.OK) {
                count = i;
                return status;
            }
        }
        if (!canAddBytes.test(computeAddedBytes())) {
            count = 0;
            return WriteStatus.MEMORY_FULL;
        }
        storeChanges();
        return WriteStatus.OK;
    }

    /** Continues a forget by filter for about {@code budgetBytes}. Returns whether the write is complete. */
    boolean runStep(int budgetBytes) {
        if (deletion == null) {
            return true;
        }
        boolean isComplete = deletion.runStep(budgetBytes);
        count = deletion.getMatchCount();
        return isComplete;
    }

    /** Returns the {@link ApplyResult#count}. */
    int getCount() {
        return count;
    }

    private void forgetAll(Mutation mutation) {
        if (namespace == NULL) {
            return;
        }
        if (mutation.kind() == Mutation.Kind.FORGET_ALL) {
            count = memories.countMemories(namespace);
            memories.deleteNamespace(namespace);
        } else {
            deletion = new FilteredDeletion(memories, namespace, mutation.decodeFilter());
        }
    }

    private WriteStatus stageMutation(Mutation mutation) {
        StagedMemory memory = findOrStageMemory(MemoryBody.decodeId(mutation.body()));
        if (mutation.kind() == Mutation.Kind.UPDATE && memory.version == 0) {
            return WriteStatus.NOT_FOUND;
        }
        if (mutation.hasCondition() && mutation.ifVersion() != memory.version) {
            return WriteStatus.VERSION_MISMATCH;
        }
        if (mutation.kind() != Mutation.Kind.FORGET) {
            stageContent(memory, mutation);
            count++;
        } else if (memory.version != 0) {
            memory.markAbsent();
            count++;
        }
        return WriteStatus.OK;
    }

    private StagedMemory findOrStageMemory(byte[] id) {
        int low = 0;
        for (int high = staged.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            int order = Arrays.compareUnsigned(id, staged.get(middle).id);
            if (order == 0) {
                return staged.get(middle);
            } else if (order < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        StagedMemory memory = new StagedMemory(id, memories.findRecord(namespace, id));
        staged.add(low, memory);
        return memory;
    }

    private void stageContent(StagedMemory memory, Mutation mutation) {
        if (mutation.kind() == Mutation.Kind.UPDATE) {
            if (memory.body == null) {
                memory.body = MemoryRecord.getBody(memory.storedRecord);
            }
            if (mutation.fieldMask() != 0) {
                memory.updates.add(mutation);
            }
        } else {
            memory.body = mutation.body();
            memory.updates.clear();
            memory.expiresAtMs = MemoryRecord.NO_EXPIRY;
        }
        stageTimes(memory, mutation);
        memory.version = index;
        if (memory.expiresAtMs <= timestampMs && mutation.times().expiresAtMs() != MemoryTimes.NOT_GIVEN) {
            memory.markAbsent();
        }
    }

    private void stageTimes(StagedMemory memory, Mutation mutation) {
        MemoryTimes given = mutation.times();
        if (mutation.hasTtl()) {
            memory.expiresAtMs = timestampMs + Math.min(mutation.ttlMs(), MemoryRecord.NO_EXPIRY - 1 - timestampMs);
        } else if (given.expiresAtMs() != MemoryTimes.NOT_GIVEN) {
            memory.expiresAtMs = given.expiresAtMs() - state.getWallOffset().getOffsetMs();
        }
        if (given.createdAtMs() != MemoryTimes.NOT_GIVEN) {
            memory.createdAtMs = given.createdAtMs();
        } else if (memory.version == 0) {
            memory.createdAtMs = wallClockMs;
        }
        memory.updatedAtMs = given.updatedAtMs() == MemoryTimes.NOT_GIVEN ? wallClockMs : given.updatedAtMs();
    }

    private long computeAddedBytes() {
        long addedBytes = 0;
        for (StagedMemory memory : staged) {
            addedBytes += memory.computeLogicalBytes();
            addedBytes -= memory.storedRecord == NULL ? 0 : MemoryRecord.getLogicalBytes(memory.storedRecord);
        }
        return namespace == NULL && addedBytes > 0 ? addedBytes + namespaceName.length : addedBytes;
    }

    private boolean keepsVersionHistory(StagedMemory memory) {
        return commandVersion == Command.VERSION_3 || (commandVersion > Command.VERSION_3 && !memory.wasDeleted);
    }

    private void storeChanges() {
        for (StagedMemory memory : staged) {
            if (memory.body != null) {
                UnsafeBuffer mergedBody = memory.body;
                for (Mutation update : memory.updates) {
                    mergedBody = update.mergeInto(mergedBody);
                }
                long record = MemoryRecord.create(
                        memories.getRecordAllocator(),
                        mergedBody,
                        index,
                        keepsVersionHistory(memory) ? memory.storedRecord : NULL,
                        memory.createdAtMs,
                        memory.updatedAtMs,
                        memory.expiresAtMs);
                if (namespace == NULL) {
                    namespace = memories.createNamespace(namespaceName);
                }
                memories.raiseMaxRecordBytes(slot, record);
                memories.saveDroppedVersion(namespace, memory.id, record, memory.storedRecord);
                memories.putRecord(namespace, record, memory.storedRecord);
            } else if (memory.storedRecord != NULL) {
                memories.deleteRecord(namespace, memory.storedRecord);
            }
        }
        if (namespace != NULL) {
            memories.finishChanges(namespace);
        }
    }
}
