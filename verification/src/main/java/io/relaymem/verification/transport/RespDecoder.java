package io.relaymem.verification.transport;

import io.relaymem.admin.local.ClusterNode;
import io.relaymem.verification.history.Call;
import io.relaymem.verification.history.Contents;
import io.relaymem.verification.history.FailureCode;
import io.relaymem.verification.history.ObservedMemory;
import io.relaymem.verification.history.Query;
import io.relaymem.verification.history.RecallCall;
import io.relaymem.verification.history.Reply;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Translates the values of {@link RespReader} into replies. */
final class RespDecoder {
    private final Map<String, Integer> nodeIdByAddress = new HashMap<>();

    RespDecoder(List<ClusterNode> nodes) {
        nodes.forEach(node -> nodeIdByAddress.put(node.formatRespAddress(), node.id()));
    }

    Reply decodeReply(Call call, Object value) {
        try {
            if (value instanceof RespReader.ErrorLine error) {
                return decodeError(error.text());
            }
            if (call instanceof RecallCall recall) {
                return decodeResult(recall, value);
            }
            List<?> fields = asArray(value, 3);
            return new Reply.Acknowledged((Long) fields.get(0), (Long) fields.get(1), (Long) fields.get(2));
        } catch (ClassCastException | IllegalArgumentException | IndexOutOfBoundsException e) {
            return new Reply.Malformed("RESP " + value + ": " + e.getMessage());
        }
    }

    private static Reply decodeResult(RecallCall recall, Object value) {
        if (recall.query() instanceof Query.Count) {
            List<?> fields = asArray(value, 2);
            return Reply.Recalled.ofCount((Long) fields.get(0), (Long) fields.get(1));
        }
        List<?> fields = asArray(value, 3);
        long index = (Long) fields.get(0);
        String cursor = asNullableText(fields.get(1));
        Stream<?> elements = ((List<?>) fields.get(2)).stream();
        return recall.query() instanceof Query.Namespaces
                ? new Reply.Listed(
                        index, cursor, elements.map(RespDecoder::asText).toList())
                : new Reply.Recalled(
                        index,
                        cursor,
                        elements.map(memory -> decodeMemory(memory, recall.withVector()))
                                .toList());
    }

    private Reply decodeError(String text) {
        String[] words = text.split(" ", 3);
        if (words[0].equals("MOVED")) {
            Integer target = nodeIdByAddress.get(words[2]);
            return target == null ? new Reply.Malformed(text + ": not a node's address") : new Reply.Redirected(target);
        }
        FailureCode code = FailureCode.valueOf(words[1]);
        String expectedPrefix = code.isRetryable() ? "CLUSTERDOWN" : "ERR";
        return words[0].equals(expectedPrefix)
                ? new Reply.Failed(code)
                : new Reply.Malformed(text + ": expected prefix " + expectedPrefix);
    }

    private static ObservedMemory decodeMemory(Object value, boolean full) {
        List<?> fields = asArray(value, full ? 10 : 6);
        List<String> tags = new ArrayList<>();
        for (Object tag : (List<?>) fields.get(3)) {
            tags.add(asText(tag));
        }
        String score = asNullableText(fields.get(5));
        return new ObservedMemory(
                asText(fields.get(0)),
                (Long) fields.get(1),
                Contents.hashContent(asText(fields.get(2)), tags, asNullableText(fields.get(4))),
                full && !RespReader.NULL.equals(fields.get(6)) ? hashVector((byte[]) fields.get(6)) : 0,
                score == null ? null : Double.valueOf(score),
                full ? decodeTimes(fields) : null);
    }

    private static ObservedMemory.Times decodeTimes(List<?> fields) {
        long expiresAtMs = RespReader.NULL.equals(fields.get(9)) ? 0 : (long) fields.get(9);
        return new ObservedMemory.Times((Long) fields.get(7), (Long) fields.get(8), expiresAtMs);
    }

    private static int hashVector(byte[] bytes) {
        float[] vector = new float[bytes.length / Float.BYTES];
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer().get(vector);
        return Arrays.hashCode(vector);
    }

    private static List<?> asArray(Object value, int expectedLength) {
        if (value instanceof List<?> elements && elements.size() == expectedLength) {
            return elements;
        }
        throw new IllegalArgumentException("expected an array of " + expectedLength + " elements");
    }

    private static String asText(Object value) {
        return new String((byte[]) value, StandardCharsets.UTF_8);
    }

    private static @Nullable String asNullableText(Object value) {
        return RespReader.NULL.equals(value) ? null : asText(value);
    }
}
