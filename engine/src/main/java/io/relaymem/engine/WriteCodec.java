package io.relaymem.engine;

import io.relaymem.api.MemoryTimes;
import io.relaymem.api.Operation;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.filter.FilterJson;
import io.relaymem.api.vector.VectorType;
import io.relaymem.engine.format.Command;
import io.relaymem.engine.format.MemoryBody;
import io.relaymem.engine.format.Mutation;
import io.relaymem.engine.format.Uuid7;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Encodes a validated write as the command that the log stores. The encoding is canonical, and includes the work that
 * the replicas need not repeat: sorting tags, laying out the record, hashing, and parsing the request id.
 */
public final class WriteCodec {
    private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(WriteCodec::createSha256);

    private WriteCodec() {}

    public static byte[] encode(WriteRequest request) {
        return encode(request, VectorType.FLOAT32);
    }

    /** The content hash does not depend on {@code vectorType}, so a retry is recognized after a change of that setting. */
    public static byte[] encode(WriteRequest request, VectorType vectorType) {
        List<Mutation> mutations = new ArrayList<>(request.operations().size());
        for (Operation operation : request.operations()) {
            mutations.add(toMutation(operation));
        }
        byte[] requestKey = computeRequestKey(request);
        long requestTimeMs = Uuid7.parseTimeMs(request.requestId());
        byte[] command = Command.encode(request.namespace(), requestKey, requestTimeMs, mutations);
        if (vectorType == VectorType.FLOAT32) {
            return command;
        }
        mutations.replaceAll(mutation -> mutation.convertVector(vectorType));
        byte[] compactCommand = Command.encode(request.namespace(), requestKey, requestTimeMs, mutations);
        Command.copyContentHash(command, compactCommand);
        return compactCommand;
    }

    private static Mutation toMutation(Operation operation) {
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
                new Mutation(
                        Mutation.Kind.REMEMBER,
                        0,
                        ttlMs,
                        ifVersion,
                        times,
                        MemoryBody.of(id, text, tags, vector, metadata).encode());
            case Operation.Update(
                    var id,
                    var text,
                    var tags,
                    var vector,
                    var metadata,
                    long ttlMs,
                    long ifVersion,
                    var times,
                    boolean isMetadataPatch) -> {
                int fieldMask = (text == null ? 0 : Mutation.TEXT)
                        | (tags == null ? 0 : Mutation.TAGS)
                        | (vector == null ? 0 : Mutation.VECTOR)
                        | (metadata == null ? 0 : Mutation.METADATA)
                        | (isMetadataPatch ? Mutation.METADATA_PATCH : 0);
                yield new Mutation(
                        Mutation.Kind.UPDATE,
                        fieldMask,
                        ttlMs,
                        ifVersion,
                        times,
                        MemoryBody.of(id, text, tags, vector, metadata).encode());
            }
            case Operation.Refresh(var id, long ttlMs, long ifVersion) ->
                createWithoutContent(Mutation.Kind.REFRESH, id, ttlMs, ifVersion);
            case Operation.Forget(var id, long ifVersion) ->
                createWithoutContent(Mutation.Kind.FORGET, id, Operation.NO_TTL, ifVersion);
            case Operation.ForgetAll _ -> createForgetAll(Mutation.Kind.FORGET_ALL, new byte[0]);
            case Operation.ForgetMatching(var filter) ->
                createForgetAll(Mutation.Kind.FORGET_MATCHING, FilterJson.encodeFilter(filter));
        };
    }

    private static Mutation createWithoutContent(Mutation.Kind kind, byte[] id, long ttlMs, long ifVersion) {
        UnsafeBuffer body = MemoryBody.of(id, null, null, null, null).encode();
        return new Mutation(kind, 0, ttlMs, ifVersion, MemoryTimes.NONE, body);
    }

    private static Mutation createForgetAll(Mutation.Kind kind, byte[] body) {
        return new Mutation(kind, 0, Operation.NO_TTL, Operation.ANY_VERSION, MemoryTimes.NONE, new UnsafeBuffer(body));
    }

    /** The hash is cryptographic, so that no tenant can construct a request id that suppresses another's write. */
    private static byte[] computeRequestKey(WriteRequest request) {
        MessageDigest digest = SHA_256.get();
        digest.update((byte) request.namespace().length);
        digest.update((byte) (request.namespace().length >>> Byte.SIZE));
        digest.update(request.namespace());
        return Arrays.copyOf(digest.digest(request.requestId()), Command.REQUEST_KEY_BYTES);
    }

    private static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException cause) {
            throw new IllegalStateException("the JDK provides no SHA-256", cause);
        }
    }
}
