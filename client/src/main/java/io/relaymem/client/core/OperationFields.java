package io.relaymem.client.core;

import io.relaymem.api.MemoryTimes;
import io.relaymem.api.Operation;
import io.relaymem.api.filter.Filter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fields of any kind of operation, null where it has none, so that an encoder handles all kinds at once. */
record OperationFields(
        byte @Nullable [] id,
        byte @Nullable [] text,
        @Nullable List<byte[]> tags,
        float @Nullable [] vector,
        byte @Nullable [] metadata,
        long ttlMs,
        long ifVersion,
        MemoryTimes times,
        @Nullable Filter filter,
        boolean isMetadataPatch) {
    static OperationFields of(Operation operation) {
        return switch (operation) {
            case Operation.Remember(
                    var id,
                    var text,
                    var tags,
                    var vector,
                    var metadata,
                    long ttlMs,
                    long ifVersion,
                    var times) ->
                new OperationFields(id, text, tags, vector, metadata, ttlMs, ifVersion, times, null, false);
            case Operation.Update(
                    var id,
                    var text,
                    var tags,
                    var vector,
                    var metadata,
                    long ttlMs,
                    long ifVersion,
                    var times,
                    boolean isMetadataPatch) ->
                new OperationFields(id, text, tags, vector, metadata, ttlMs, ifVersion, times, null, isMetadataPatch);
            case Operation.Refresh(var id, long ttlMs, long ifVersion) ->
                new OperationFields(id, null, null, null, null, ttlMs, ifVersion, MemoryTimes.NONE, null, false);
            case Operation.Forget(var id, long ifVersion) -> ofDeletion(id, ifVersion, null);
            case Operation.ForgetAll _ -> ofDeletion(null, Operation.ANY_VERSION, null);
            case Operation.ForgetMatching(var filter) -> ofDeletion(null, Operation.ANY_VERSION, filter);
        };
    }

    private static OperationFields ofDeletion(byte @Nullable [] id, long ifVersion, @Nullable Filter filter) {
        return new OperationFields(
                id, null, null, null, null, Operation.NO_TTL, ifVersion, MemoryTimes.NONE, filter, false);
    }
}
