package io.relaymem.engine;

import io.relaymem.api.Operation;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.vector.VectorEncoding;
import io.relaymem.api.vector.VectorType;

/** Gives the {@link ReferenceEngine} the values that a {@link VectorType} stores. {@link VectorTypeTest} checks those values. */
final class RoundedVectors {
    private RoundedVectors() {}

    static float[] roundVector(VectorType type, float[] vector) {
        return vector == null ? null : VectorEncoding.roundVector(type, vector);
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
