package io.relaymem.engine;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.api.Limits;
import io.relaymem.api.MemoryTimes;
import io.relaymem.engine.compat.CommandRules;
import io.relaymem.engine.format.Command;
import io.relaymem.engine.format.MemoryBody;
import io.relaymem.engine.format.Mutation;
import io.relaymem.engine.query.FilteredDeletion;
import io.relaymem.engine.query.MetadataPatch;
import io.relaymem.engine.quota.Quotas;
import io.relaymem.engine.quota.TotalCheck;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.Overhead;
import io.relaymem.engine.store.PreparedCommand;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The changes of one write. Its operations are staged in order, and nothing is stored unless all of them succeed. */
final class Transaction {
    /** What a write adds to the bytes that count towards max-memory, and to the {@link Overhead#computeExcess}. */
    record Growth(long logicalBytes, long overheadExcess) {}

    /** The staged state of one id. */
    private static final class StagedMemory {
        final byte[] id;
        final long idHash;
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
        List<Mutation> updates = List.of();

        StagedMemory(byte[] id, long idHash, long storedRecord) {
            this.id = id;
            this.idHash = idHash;
            this.storedRecord = storedRecord;
            if (storedRecord != NULL) {
                version = MemoryRecord.getContentVersion(storedRecord);
                createdAtMs = MemoryRecord.getCreatedAtMs(storedRecord);
                updatedAtMs = MemoryRecord.getUpdatedAtMs(storedRecord);
                expiresAtMs = MemoryRecord.getExpiresAtMs(storedRecord);
            }
        }

        void addUpdate(Mutation update) {
            if (updates.isEmpty()) {
                updates = new ArrayList<>();
            }
            updates.add(update);
        }

        /** Makes a present memory a changed one. */
        void stageStoredBody() {
            if (body == null) {
                body = MemoryRecord.getBody(storedRecord);
            }
        }

        void markAbsent() {
            version = 0;
            body = null;
            wasDeleted = true;
        }

        /** Requires that the memory is present. */
        byte[] findMetadata() {
            UnsafeBuffer source = body == null ? MemoryRecord.getBody(storedRecord) : body;
            for (Mutation update : updates) {
                source = (update.fieldMask() & Mutation.METADATA) == 0 ? source : update.body();
            }
            return MemoryBody.decodeMetadata(source);
        }

        int countTags() {
            UnsafeBuffer source = body;
            for (Mutation update : updates) {
                source = (update.fieldMask() & Mutation.TAGS) == 0 ? source : update.body();
            }
            return source == null ? 0 : MemoryBody.getTagCount(source);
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
    private final PreparedCommand prepared;
    private final Command command;
    private final long index;
    private final long timestampMs;
    private final long wallClockMs;

    /** By descending id, the order in which records of one version enter the version index. */
    private final StagedMemory[] staged;

    private int stagedCount;
    private long namespace;
    private int count;
    private @Nullable FilteredDeletion deletion;

    Transaction(EngineState state, MemoryStore memories, PreparedCommand prepared, long index, long timestampMs) {
        this.state = state;
        this.memories = memories;
        this.prepared = prepared;
        this.command = prepared.getCommand();
        this.index = index;
        this.timestampMs = timestampMs;
        this.wallClockMs = state.getWallOffset().toWallClockMs(timestampMs);
        this.staged = new StagedMemory[command.mutations().size()];
        this.namespace = prepared.findNamespace();
    }

    /** Checks the operations' conditions, or begins a forget-all, which stages nothing. {@link #runStep} must follow. */
    WriteStatus stageChanges() {
        List<Mutation> mutations = command.mutations();
        for (int i = 0; i < mutations.size(); i++) {
            Mutation mutation = mutations.get(i);
            if (mutation.isForgetAll()) {
                stagedCount = 0;
                forgetAll(mutation);
                return WriteStatus.OK;
            }
            WriteStatus status = stageMutation(mutation, i == 0);
            if (status != WriteStatus.OK) {
                stagedCount = 0;
                count = i;
                return status;
            }
        }
        return WriteStatus.OK;
    }

    /** If true, {@link #storeChanges} or {@link #discardChanges} must follow {@link #stageChanges}. */
    boolean hasStagedChanges() {
        return stagedCount > 0;
    }

    void discardChanges() {
        count = 0;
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

    private WriteStatus stageMutation(Mutation mutation, boolean isFirst) {
        StagedMemory memory = isFirst
                ? stageMemory(0, prepared.getId(), prepared.getIdHash())
                : findOrStageMemory(MemoryBody.decodeId(mutation.body()));
        boolean isRefresh = mutation.kind() == Mutation.Kind.REFRESH;
        if ((isRefresh || mutation.kind() == Mutation.Kind.UPDATE) && memory.version == 0) {
            return WriteStatus.NOT_FOUND;
        }
        if (mutation.hasCondition() && mutation.ifVersion() != memory.version) {
            return WriteStatus.VERSION_MISMATCH;
        }
        if (isRefresh) {
            memory.stageStoredBody();
            memory.expiresAtMs = computeExpiryMs(mutation);
            count++;
        } else if (mutation.hasMetadataPatch()) {
            byte[] metadata =
                    MetadataPatch.applyPatch(memory.findMetadata(), MemoryBody.decodeMetadata(mutation.body()));
            if (metadata.length > Limits.MAX_METADATA_BYTES) {
                return WriteStatus.METADATA_TOO_LARGE;
            }
            stageContent(memory, mutation.withPatchedMetadata(metadata));
            count++;
        } else if (mutation.kind() != Mutation.Kind.FORGET) {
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
        for (int high = stagedCount; low < high; ) {
            int middle = (low + high) >>> 1;
            int order = Arrays.compareUnsigned(id, staged[middle].id);
            if (order == 0) {
                return staged[middle];
            } else if (order < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        System.arraycopy(staged, low, staged, low + 1, stagedCount - low);
        return stageMemory(low, id, memories.hashId(id));
    }

    private StagedMemory stageMemory(int position, byte[] id, long idHash) {
        stagedCount++;
        staged[position] = new StagedMemory(id, idHash, memories.findRecord(namespace, id, idHash));
        return staged[position];
    }

    private void stageContent(StagedMemory memory, Mutation mutation) {
        if (mutation.kind() == Mutation.Kind.UPDATE) {
            memory.stageStoredBody();
            if (mutation.fieldMask() != 0) {
                memory.addUpdate(mutation);
            }
        } else {
            memory.body = mutation.body();
            memory.updates = List.of();
            memory.expiresAtMs = MemoryRecord.NO_EXPIRY;
        }
        stageTimes(memory, mutation);
        memory.version = index;
        if (memory.expiresAtMs <= timestampMs && mutation.times().expiresAtMs() != MemoryTimes.NOT_GIVEN) {
            memory.markAbsent();
        }
    }

    private long computeExpiryMs(Mutation mutation) {
        return timestampMs + Math.min(mutation.ttlMs(), MemoryRecord.NO_EXPIRY - 1 - timestampMs);
    }

    private void stageTimes(StagedMemory memory, Mutation mutation) {
        MemoryTimes given = mutation.times();
        if (mutation.hasTtl()) {
            memory.expiresAtMs = computeExpiryMs(mutation);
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

    /** Returns the quota that {@link #storeChanges} would exceed, or null. */
    Quotas.@Nullable Violation findQuotaViolation(@Nullable TotalCheck totalCheck) {
        if (state.getQuotas().isEmpty()) {
            return null;
        }
        long namespaceBytes = namespace == NULL ? 0 : memories.countBytes(namespace);
        return state.getQuotas()
                .findViolation(
                        command.namespace(), namespaceBytes, computeGrowth().logicalBytes(), totalCheck);
    }

    /** Returns the effect that {@link #storeChanges} would have. */
    Growth computeGrowth() {
        long addedBytes = 0;
        int addedCount = 0;
        int addedExpiringCount = 0;
        int addedTagCount = 0;
        for (int i = 0; i < stagedCount; i++) {
            StagedMemory memory = staged[i];
            if (memory.body != null) {
                addedBytes += memory.computeLogicalBytes();
                addedCount++;
                addedTagCount += memory.countTags();
                addedExpiringCount += memory.expiresAtMs == MemoryRecord.NO_EXPIRY ? 0 : 1;
            }
            if (memory.storedRecord != NULL) {
                addedBytes -= MemoryRecord.getLogicalBytes(memory.storedRecord);
                addedCount--;
                addedTagCount -= MemoryRecord.getTagCount(memory.storedRecord);
                addedExpiringCount -= MemoryRecord.hasExpiry(memory.storedRecord) ? 1 : 0;
            }
        }
        int addedNamespaceCount = namespace == NULL && addedBytes > 0 ? 1 : 0;
        addedBytes += (long) addedNamespaceCount * command.namespace().length;
        return new Growth(
                addedBytes,
                Overhead.computeExcess(addedBytes, addedCount, addedExpiringCount, addedTagCount, addedNamespaceCount));
    }

    void storeChanges() {
        for (int i = 0; i < stagedCount; i++) {
            StagedMemory memory = staged[i];
            if (memory.body != null) {
                UnsafeBuffer mergedBody = memory.body;
                for (int updateIndex = 0; updateIndex < memory.updates.size(); updateIndex++) {
                    mergedBody = memory.updates.get(updateIndex).mergeInto(mergedBody);
                }
                long record = MemoryRecord.create(
                        memories.getRecordAllocator(),
                        mergedBody,
                        index,
                        memory.version,
                        CommandRules.keepsVersionHistory(command.version(), memory.wasDeleted)
                                ? memory.storedRecord
                                : NULL,
                        memory.createdAtMs,
                        memory.updatedAtMs,
                        memory.expiresAtMs);
                if (namespace == NULL) {
                    namespace = memories.createNamespace(command.namespace());
                }
                memories.getRecordSizeBounds().raiseMaxRecordBytes(command.slot(), namespace, record);
                memories.saveDroppedVersion(namespace, memory.idHash, record, memory.storedRecord);
                memories.putRecord(namespace, record, memory.storedRecord, memory.idHash);
            } else if (memory.storedRecord != NULL) {
                memories.deleteRecord(namespace, memory.storedRecord, memory.idHash);
            }
        }
        if (namespace != NULL) {
            memories.finishChanges(namespace);
        }
    }
}
