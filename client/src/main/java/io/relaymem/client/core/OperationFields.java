package io.relaymem.client.core;

import io.relaymem.api.Operation;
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
        long ifVersion) {
    static OperationFields of(Operation operation) {
        return switch (operation) {
            case Operation.Remember(var id, var text, var tags, var vector, var metadata, long ttlMs, long ifVersion) ->
                new OperationFields(id, text, tags, vector, metadata, ttlMs, ifVersion);
            case Operation.Update(var id, var text, var tags, var vector, var metadata, long ttlMs, long ifVersion) ->
                new OperationFields(id, text, tags, vector, metadata, ttlMs, ifVersion);
            case Operation.Forget(var id, long ifVersion) ->
                new OperationFields(id, null, null, null, null, Operation.NO_TTL, ifVersion);
            case Operation.ForgetAll _ ->
                new OperationFields(null, null, null, null, null, Operation.NO_TTL, Operation.ANY_VERSION);
        };
    }
}
