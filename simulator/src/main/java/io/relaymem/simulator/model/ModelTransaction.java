package io.relaymem.simulator.model;

import io.relaymem.api.Operation;
import io.relaymem.api.filter.Filter;
import io.relaymem.engine.WriteStatus;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Applies the operations of the write at {@code index} to {@code memories}, a private copy of one namespace. */
record ModelTransaction(Map<String, Memory> memories, long index, long timestampMs) {
    MemoryModel.Result applyOperations(List<Operation> operations) {
        int changedCount = 0;
        for (int operationIndex = 0; operationIndex < operations.size(); operationIndex++) {
            Operation operation = operations.get(operationIndex);
            int previousSize = memories.size();
            WriteStatus status = applyOperation(operation);
            if (status != WriteStatus.OK) {
                return new MemoryModel.Result(status, operationIndex);
            }
            boolean isRemoval = !(operation instanceof Operation.Remember
                    || operation instanceof Operation.Update
                    || operation instanceof Operation.Refresh);
            changedCount += isRemoval ? previousSize - memories.size() : 1;
        }
        return new MemoryModel.Result(WriteStatus.OK, changedCount);
    }

    private WriteStatus applyOperation(Operation operation) {
        return switch (operation) {
            case Operation.Remember remember -> applyRemember(remember);
            case Operation.Update update -> applyUpdate(update);
            case Operation.Refresh(var id, long ttlMs, long ifVersion) -> {
                Memory refreshed = memories.computeIfPresent(
                        Memory.toText(id), (_, memory) -> memory.withExpiry(timestampMs + ttlMs));
                yield refreshed == null ? WriteStatus.NOT_FOUND : compareVersion(refreshed, ifVersion);
            }
            case Operation.Forget forget ->
                compareVersion(memories.remove(Memory.toText(forget.id())), forget.ifVersion());
            case Operation.ForgetMatching(var filter) -> {
                if (!filter.equals(Filter.ALL.withAllTags(filter.allTags()))) {
                    throw new IllegalArgumentException("the model evaluates only allTags, got " + filter);
                }
                memories.values().removeIf(memory -> memory.tags().containsAll(Memory.toTexts(filter.allTags())));
                yield WriteStatus.OK;
            }
            case Operation.ForgetAll _ -> {
                memories.clear();
                yield WriteStatus.OK;
            }
        };
    }

    private WriteStatus applyRemember(Operation.Remember remember) {
        Memory memory = new Memory(
                Memory.toText(remember.id()),
                index,
                Memory.toText(remember.text()),
                Memory.toTexts(remember.tags()),
                Memory.toList(remember.vector()),
                computeExpiry(remember.ttlMs(), Memory.NO_EXPIRY));
        return compareVersion(memories.put(memory.id(), memory), remember.ifVersion());
    }

    private WriteStatus applyUpdate(Operation.Update update) {
        Memory previous = memories.get(Memory.toText(update.id()));
        if (previous == null) {
            return WriteStatus.NOT_FOUND;
        }
        Memory memory = new Memory(
                previous.id(),
                index,
                update.text() == null ? previous.text() : Memory.toText(update.text()),
                update.tags() == null ? previous.tags() : Memory.toTexts(update.tags()),
                update.vector() == null ? previous.vector() : Memory.toList(update.vector()),
                computeExpiry(update.ttlMs(), previous.expiresAtMs()));
        return compareVersion(memories.put(memory.id(), memory), update.ifVersion());
    }

    private long computeExpiry(long ttlMs, long defaultMs) {
        return ttlMs == Operation.NO_TTL ? defaultMs : timestampMs + ttlMs;
    }

    private static WriteStatus compareVersion(@Nullable Memory previous, long ifVersion) {
        long version = previous == null ? 0 : previous.version();
        return ifVersion == Operation.ANY_VERSION || ifVersion == version
                ? WriteStatus.OK
                : WriteStatus.VERSION_MISMATCH;
    }
}
