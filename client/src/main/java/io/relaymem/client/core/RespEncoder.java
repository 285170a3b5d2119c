package io.relaymem.client.core;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.Limits;
import io.relaymem.api.MemoryTimes;
import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.Request;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.filter.Filter;
import io.relaymem.api.filter.FilterJson;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Encodes requests as RESP commands. The arguments are collected first, because their count precedes them. */
final class RespEncoder {
    private static final byte[] REMEMBER = encodeAscii("MEM.REMEMBER");
    private static final byte[] UPDATE = encodeAscii("MEM.UPDATE");
    private static final byte[] REFRESH = encodeAscii("MEM.REFRESH");
    private static final byte[] FORGET = encodeAscii("MEM.FORGET");
    private static final byte[] FORGET_ALL = encodeAscii("MEM.FORGETALL");
    private static final byte[] BATCH = encodeAscii("MEM.BATCH");
    private static final byte[] GET = encodeAscii("MEM.GET");
    private static final byte[] LIST = encodeAscii("MEM.LIST");
    private static final byte[] SEARCH = encodeAscii("MEM.SEARCH");
    private static final byte[] COUNT = encodeAscii("MEM.COUNT");
    private static final byte[] ORDER = encodeAscii("ORDER");
    private static final byte[] LIST_PREFIX = encodeAscii("MEM.LISTPREFIX");
    private static final byte[] SEARCH_PREFIX = encodeAscii("MEM.SEARCHPREFIX");
    private static final byte[] NAMESPACES = encodeAscii("MEM.NAMESPACES");
    private static final byte[] PROBE = encodeAscii("MEM.PROBE");
    private static final byte[] PROBED = encodeAscii("MEM.PROBED");
    private static final byte[] ONCE = encodeAscii("ONCE");
    private static final byte[] REPEAT = encodeAscii("REPEAT");
    private static final byte[] REQUEST_ID = encodeAscii("REQID");
    private static final byte[] TEXT = encodeAscii("TEXT");
    private static final byte[] TAG = encodeAscii("TAG");
    private static final byte[] QUERY = encodeAscii("QUERY");
    private static final byte[] FILTER = encodeAscii("FILTER");
    private static final byte[] VECTOR = encodeAscii("VECTOR");
    private static final byte[] METADATA = encodeAscii("META");
    private static final byte[] METADATA_PATCH = encodeAscii("METAPATCH");
    private static final byte[] TTL = encodeAscii("TTL");
    private static final byte[] IF_VERSION = encodeAscii("IFVERSION");
    private static final byte[] CREATED_AT = encodeAscii("CREATEDAT");
    private static final byte[] UPDATED_AT = encodeAscii("UPDATEDAT");
    private static final byte[] EXPIRES_AT = encodeAscii("EXPIRESAT");
    private static final byte[] LIMIT = encodeAscii("LIMIT");
    private static final byte[] CURSOR = encodeAscii("CURSOR");
    private static final byte[] K = encodeAscii("K");
    private static final byte[] MIN_SCORE = encodeAscii("MINSCORE");
    private static final byte[] APPROXIMATE = encodeAscii("APPROXIMATE");
    private static final byte[] FULL = encodeAscii("FULL");
    private static final byte[] MIN_INDEX = encodeAscii("MININDEX");

    private final List<byte[]> arguments = new ArrayList<>(16);
    private float @Nullable [] vector;

    private RespEncoder() {}

    static void encodeRequest(Request request, OutputBuffer output) {
        RespEncoder command = new RespEncoder();
        switch (request) {
            case WriteRequest write -> command.addWrite(write);
            case RecallRequest recall -> command.addRecall(recall);
        }
        command.appendTo(output);
    }

    static void encodeProbedRecall(RecallRequest recall, ProbeMode mode, OutputBuffer output) {
        RespEncoder command = new RespEncoder();
        command.addPair(PROBED, mode == ProbeMode.ONCE ? ONCE : REPEAT);
        command.addRecall(recall);
        command.appendTo(output);
    }

    static void encodeProbe(List<byte[]> namespaces, OutputBuffer output) {
        output.appendHeader('*', 1 + namespaces.size());
        output.appendBulk(PROBE);
        for (byte[] namespace : namespaces) {
            output.appendBulk(namespace);
        }
    }

    static void encodeCommand(OutputBuffer output, String... arguments) {
        RespEncoder command = new RespEncoder();
        for (String argument : arguments) {
            command.arguments.add(argument.getBytes(UTF_8));
        }
        command.appendTo(output);
    }

    private void addWrite(WriteRequest write) {
        if (isBatch(write.operations())) {
            addPair(BATCH, write.namespace());
            addPair(REQUEST_ID, write.requestId());
            arguments.add(OperationJson.encodeBatch(write.operations()));
            return;
        }
        Operation operation = write.operations().getFirst();
        OperationFields fields = OperationFields.of(operation);
        addPair(getCommandName(operation), write.namespace());
        if (fields.id() != null) {
            arguments.add(fields.id());
        }
        addPair(REQUEST_ID, write.requestId());
        addPair(TEXT, fields.text());
        addTags(Objects.requireNonNullElse(fields.tags(), List.of()));
        addPair(fields.isMetadataPatch() ? METADATA_PATCH : METADATA, fields.metadata());
        addInteger(TTL, fields.ttlMs(), Operation.NO_TTL);
        addInteger(IF_VERSION, fields.ifVersion(), Operation.ANY_VERSION);
        addInteger(CREATED_AT, fields.times().createdAtMs(), MemoryTimes.NOT_GIVEN);
        addInteger(UPDATED_AT, fields.times().updatedAtMs(), MemoryTimes.NOT_GIVEN);
        addInteger(EXPIRES_AT, fields.times().expiresAtMs(), MemoryTimes.NOT_GIVEN);
        addFilter(fields.filter());
        vector = fields.vector();
    }

    /** An update to an empty tag set is sent as a batch, because MEM.UPDATE without TAG keeps the tags. */
    private static boolean isBatch(List<Operation> operations) {
        return operations.size() != 1
                || (operations.getFirst() instanceof Operation.Update update
                        && update.tags() != null
                        && update.tags().isEmpty());
    }

    private static byte[] getCommandName(Operation operation) {
        return switch (operation) {
            case Operation.Remember _ -> REMEMBER;
            case Operation.Update _ -> UPDATE;
            case Operation.Refresh _ -> REFRESH;
            case Operation.Forget _ -> FORGET;
            case Operation.ForgetAll _, Operation.ForgetMatching _ -> FORGET_ALL;
        };
    }

    private void addRecall(RecallRequest recall) {
        switch (recall) {
            case RecallRequest.Get get -> {
                addPair(GET, get.namespace());
                arguments.add(get.id());
            }
            case RecallRequest.ListByTags list -> {
                addPair(LIST, list.namespace());
                addTags(list.tags());
                addFilter(list.filter());
                addInteger(LIMIT, list.limit(), Limits.DEFAULT_RESULT_COUNT);
                addPair(CURSOR, list.cursor());
            }
            case RecallRequest.ListByTime list -> {
                addPair(LIST, list.namespace());
                addPair(ORDER, encodeAscii(RecallRequest.ListByTime.ORDER));
                addTags(list.tags());
                addFilter(list.filter());
                addInteger(LIMIT, list.limit(), Limits.DEFAULT_RESULT_COUNT);
            }
            case RecallRequest.Search search -> {
                addPair(SEARCH, search.namespace());
                addTags(search.tags());
                addFilter(search.filter());
                addInteger(K, search.k(), Limits.DEFAULT_RESULT_COUNT);
                addMinScore(search.minScore());
                addPair(QUERY, search.query());
                if (!search.isExact()) {
                    arguments.add(APPROXIMATE);
                }
                vector = search.hasVector() || search.query() == null ? search.vector() : null;
            }
            case RecallRequest.Count count -> {
                addPair(COUNT, count.namespace());
                addTags(count.tags());
                addFilter(count.filter());
            }
            case RecallRequest.AcrossNamespaces across -> {
                vector = across.vector();
                addPair(vector == null ? LIST_PREFIX : SEARCH_PREFIX, across.prefix());
                addTags(across.tags());
                addFilter(across.filter());
                addInteger(vector == null ? LIMIT : K, across.limit(), Limits.DEFAULT_RESULT_COUNT);
                addMinScore(across.minScore());
            }
            case RecallRequest.ListNamespaces listing -> {
                addPair(NAMESPACES, listing.prefix());
                addInteger(LIMIT, listing.limit(), Limits.DEFAULT_RESULT_COUNT);
                addPair(CURSOR, listing.cursor());
            }
        }
        if (recall.withVector()) {
            arguments.add(FULL);
        }
        addInteger(MIN_INDEX, recall.minIndex(), RecallRequest.LINEARIZABLE);
    }

    private void addMinScore(double minScore) {
        if (minScore != Double.NEGATIVE_INFINITY) {
            addPair(MIN_SCORE, encodeAscii(Double.toString(minScore)));
        }
    }

    private void addTags(List<byte[]> tags) {
        for (byte[] tag : tags) {
            addPair(TAG, tag);
        }
    }

    private void addFilter(@Nullable Filter filter) {
        if (filter != null) {
            addPair(FILTER, FilterJson.encodeFilter(filter));
        }
    }

    private void addInteger(byte[] name, long value, long defaultValue) {
        if (value != defaultValue) {
            addPair(name, encodeAscii(Long.toString(value)));
        }
    }

    private void addPair(byte[] name, byte @Nullable [] value) {
        if (value != null) {
            arguments.add(name);
            arguments.add(value);
        }
    }

    private void appendTo(OutputBuffer output) {
        if (vector != null) {
            arguments.add(VECTOR);
        }
        output.appendHeader('*', arguments.size() + (vector == null ? 0 : 1));
        for (byte[] argument : arguments) {
            output.appendBulk(argument);
        }
        if (vector != null) {
            output.appendHeader('$', vector.length * Float.BYTES);
            output.appendFloats(vector);
            output.appendLineEnd();
        }
    }

    private static byte[] encodeAscii(String text) {
        return text.getBytes(US_ASCII);
    }
}
