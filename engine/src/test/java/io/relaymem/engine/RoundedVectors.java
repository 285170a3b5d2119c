package io.relaymem.engine;

import io.relaymem.api.Operation;
import io.relaymem.api.WriteRequest;
import io.relaymem.engine.vector.CompactVector;
import io.relaymem.engine.vector.VectorType;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;

/** Gives the {@link ReferenceEngine} the values that a {@link VectorType} stores. {@link VectorTypeTest} checks those values. */
final class RoundedVectors {
    private RoundedVectors() {}

    static float[] roundVector(VectorType type, float[] vector) {
        if (vector == null || type == VectorType.FLOAT32) {
            return vector;
        }
        try (Arena arena = Arena.ofConfined()) {
            float[] rounded = new float[vector.length];
            long address = arena.allocateFrom(ValueLayout.JAVA_BYTE, CompactVector.encodeVector(type, vector))
                    .address();
            CompactVector.decodeVector(type, address, rounded);
            return rounded;
        }
    }

    static WriteRequest roundWrite(VectorType type, WriteRequest write) {
        return type == VectorType.FLOAT32
                ? write
                : new WriteRequest(
                        write.namespace(),
                        write.requestId(),
                        write.operations().stream()
                                .map(operation -> roundOperation(type, operation))
                                .toList());
    }

    private static Operation roundOperation(VectorType type, Operation operation) {
        return switch (operation) {
            case Operation.Remember given ->
                new Operation.Remember(
                        given.id(),
                        given.text(),
                        given.tags(),
                        roundVector(type, given.vector()),
                        given.metadata(),
                        given.ttlMs(),
                        given.ifVersion(),
                        given.times());
            case Operation.Update given ->
                new Operation.Update(
                        given.id(),
                        given.text(),
                        given.tags(),
                        roundVector(type, given.vector()),
                        given.metadata(),
                        given.ttlMs(),
                        given.ifVersion(),
                        given.times(),
                        given.isMetadataPatch());
            default -> operation;
        };
    }
}
