package io.relaymem.verification.transport;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.relaymem.verification.history.Call;
import io.relaymem.verification.history.Contents;
import io.relaymem.verification.history.FailureCode;
import io.relaymem.verification.history.Filter;
import io.relaymem.verification.history.Mutation;
import io.relaymem.verification.history.ObservedMemory;
import io.relaymem.verification.history.Query;
import io.relaymem.verification.history.RecallCall;
import io.relaymem.verification.history.Reply;
import io.relaymem.verification.history.WriteCall;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Translates calls and replies to and from the JSON of the HTTP API. */
final class JsonCodec {
    static final ObjectMapper MAPPER = new ObjectMapper();

    /** A POST of {@code body} to {@code /v1/<operation>}. */
    record JsonRequest(String operation, ObjectNode body) {}

    private JsonCodec() {}

    static JsonRequest encodeCall(Call call) {
        ObjectNode body = MAPPER.createObjectNode();
        String operation = switch (call) {
            case WriteCall write -> putWrite(body, write);
            case RecallCall recall -> putRecall(body, recall);
        };
        return new JsonRequest(operation, body);
    }

    static ArrayNode encodeBatch(List<Mutation> mutations) {
        ArrayNode operations = MAPPER.createArrayNode();
        for (Mutation mutation : mutations) {
            putMutation(operations.addObject().put("op", getOperationName(mutation)), mutation);
        }
        return operations;
    }

    private static String putWrite(ObjectNode body, WriteCall write) {
        body.put("namespace", write.namespace()).put("request_id", write.requestId());
        if (write.mutations().size() > 1) {
            body.set("operations", encodeBatch(write.mutations()));
            return "batch";
        }
        putMutation(body, write.mutations().getFirst());
        return getOperationName(write.mutations().getFirst());
    }

    private static String getOperationName(Mutation mutation) {
        return mutation.kind().name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    private static void putMutation(ObjectNode body, Mutation mutation) {
        if (mutation.kind() != Mutation.Kind.FORGET_ALL) {
            body.put("id", mutation.id());
        }
        if (mutation.textSeed() != 0) {
            body.put("text", Contents.createText(mutation.textSeed()));
        }
        putTags(body, mutation.tagMask());
        putVector(body, mutation.vectorSeed());
        if (mutation.metadataSeed() != 0) {
            body.putRawValue("metadata", new RawValue(Contents.createMetadata(mutation.metadataSeed())));
        }
        if (mutation.filter() != null) {
            body.set("filter", encodeFilter(mutation.filter()));
        }
        if (mutation.ttlMs() != 0) {
            body.put("ttl_ms", mutation.ttlMs());
        }
        if (mutation.ifVersion() != null) {
            body.put("if_version", mutation.ifVersion());
        }
    }

    private static String putRecall(ObjectNode body, RecallCall recall) {
        body.put(recall.query() instanceof Query.Namespaces ? "prefix" : "namespace", recall.namespace());
        if (recall.withVector()) {
            body.put("with_vector", true);
        }
        Filter filter = recall.query().filter();
        if (filter != null) {
            body.set("filter", encodeFilter(filter));
        }
        if (!recall.isLinearizable()) {
            body.put("min_index", recall.minIndex());
        }
        return switch (recall.query()) {
            case Query.ById get -> {
                body.put("id", get.id());
                yield "get";
            }
            case Query.ByTags list -> {
                putTags(body.put("limit", list.limit()), list.tagMask());
                body.put("cursor", list.after() == null ? null : list.after().cursor());
                yield "list";
            }
            case Query.ByVector search -> {
                putTags(body.put("k", search.limit()), search.tagMask());
                putVector(body, search.vectorSeed());
                if (search.minScore() != null) {
                    body.put("min_score", search.minScore());
                }
                yield "search";
            }
            case Query.ByText search -> {
                putTags(body.put("k", search.limit()).put("query", search.text()), search.tagMask());
                yield "search";
            }
            case Query.Count count -> {
                putTags(body, count.tagMask());
                yield "count";
            }
            case Query.Namespaces page -> {
                body.put("limit", page.limit()).put("cursor", page.cursor());
                yield "namespaces";
            }
        };
    }

    static ObjectNode encodeFilter(Filter filter) {
        ObjectNode conditions = MAPPER.createObjectNode();
        ObjectNode tags = MAPPER.createObjectNode();
        putTags(tags, "all", filter.allTagMask());
        putTags(tags, "any", filter.anyTagMask());
        putTags(tags, "none", filter.noneTagMask());
        if (!tags.isEmpty()) {
            conditions.set("tags", tags);
        }
        if (filter.metadataSeed() != 0) {
            conditions
                    .putObject("metadata")
                    .putObject(Contents.METADATA_KEY)
                    .put(
                            filter.metadataOperator().name().toLowerCase(Locale.ROOT),
                            new BigInteger(Contents.createMetadataNumber(filter.metadataSeed())));
        }
        if (filter.updatedSinceMs() != 0) {
            conditions.putObject("updated_at_ms").put("gte", filter.updatedSinceMs());
        }
        return conditions;
    }

    private static void putTags(ObjectNode body, int tagMask) {
        putTags(body, "tags", tagMask);
    }

    private static void putTags(ObjectNode body, String field, int tagMask) {
        if (tagMask != 0) {
            Contents.createTags(tagMask).forEach(body.putArray(field)::add);
        }
    }

    private static void putVector(ObjectNode body, int vectorSeed) {
        if (vectorSeed != 0) {
            ArrayNode values = body.putArray("vector");
            for (float value : Contents.createVector(vectorSeed)) {
                values.add(value);
            }
        }
    }

    static Reply decodeReply(Call call, int httpStatus, String body) {
        try {
            JsonNode json = MAPPER.readTree(body);
            if (httpStatus != 200) {
                return decodeError(httpStatus, json.required("error"));
            }
            return call instanceof RecallCall recall
                    ? decodeResult(recall.query(), json)
                    : new Reply.Acknowledged(getLong(json, "epoch"), getLong(json, "index"), getLong(json, "count"));
        } catch (JsonProcessingException | IllegalArgumentException e) {
            return new Reply.Malformed("HTTP " + httpStatus + " " + body + ": " + e.getMessage());
        }
    }

    private static Reply decodeResult(Query query, JsonNode json) {
        long index = getLong(json, "index");
        String cursor = json.path("cursor").textValue();
        return switch (query) {
            case Query.Count _ -> Reply.Recalled.ofCount(index, getLong(json, "count"));
            case Query.Namespaces _ ->
                new Reply.Listed(
                        index,
                        cursor,
                        json.required("namespaces")
                                .valueStream()
                                .map(JsonNode::asText)
                                .toList());
            default ->
                new Reply.Recalled(
                        index,
                        cursor,
                        json.required("memories")
                                .valueStream()
                                .map(JsonCodec::decodeMemory)
                                .toList());
        };
    }

    private static Reply decodeError(int httpStatus, JsonNode error) {
        if (httpStatus == 421 && error.required("code").asText().equals("WRONG_CLUSTER")) {
            return new Reply.Redirected(Reply.Redirected.OTHER_CLUSTER);
        }
        FailureCode code = FailureCode.valueOf(error.required("code").asText());
        if (httpStatus != code.getHttpStatus() || error.required("retryable").asBoolean() != code.isRetryable()) {
            throw new IllegalArgumentException("the HTTP status or the retryable flag does not match " + code);
        }
        return new Reply.Failed(code);
    }

    private static ObservedMemory decodeMemory(JsonNode memory) {
        int contentHash = Contents.hashContent(
                memory.required("text").asText(),
                memory.required("tags").valueStream().map(JsonNode::asText).toList(),
                memory.hasNonNull("metadata") ? memory.get("metadata").toString() : null);
        return new ObservedMemory(
                memory.required("id").asText(),
                getLong(memory, "version"),
                contentHash,
                memory.hasNonNull("vector") ? hashVector(memory.get("vector")) : 0,
                memory.hasNonNull("score") ? memory.get("score").asDouble() : null,
                new ObservedMemory.Times(
                        getLong(memory, "created_at_ms"),
                        getLong(memory, "updated_at_ms"),
                        memory.path("expires_at_ms").asLong()));
    }

    private static int hashVector(JsonNode values) {
        float[] vector = new float[values.size()];
        for (int i = 0; i < vector.length; i++) {
            vector[i] = values.get(i).floatValue();
        }
        return Arrays.hashCode(vector);
    }

    static long getLong(JsonNode object, String field) {
        JsonNode value = object.required(field);
        if (!value.isIntegralNumber()) {
            throw new IllegalArgumentException(field + " must be an integer, got " + value);
        }
        return value.asLong();
    }
}
