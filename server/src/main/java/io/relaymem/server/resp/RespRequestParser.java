package io.relaymem.server.resp;

import io.relaymem.api.Request;
import io.relaymem.api.parse.Field;
import io.relaymem.api.parse.JsonRequestParser;
import io.relaymem.api.parse.RequestBuilder;
import io.relaymem.api.parse.RequestErrors;
import io.relaymem.api.parse.RequestKind;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Maps the arguments of the {@code MEM.*} data commands to a {@link RequestBuilder}. */
final class RespRequestParser {
    private static final RequestKind[] KINDS = RequestKind.values();
    private static final String[] COMMAND_NAMES = Arrays.stream(KINDS)
            .map(kind -> "MEM." + kind.name().replace("_", ""))
            .toArray(String[]::new);
    private static final Option[] OPTIONS = Option.values();

    private enum Option {
        TAG(Field.TAGS),
        VECTOR(Field.VECTOR),
        K(Field.K),
        LIMIT(Field.LIMIT),
        REQID(Field.REQUEST_ID),
        TEXT(Field.TEXT),
        FULL(Field.WITH_VECTOR),
        VALUES(Field.VECTOR),
        META(Field.METADATA),
        METAPATCH(Field.METADATA_PATCH),
        TTL(Field.TTL_MS),
        IFVERSION(Field.IF_VERSION),
        MININDEX(Field.MIN_INDEX),
        MINSCORE(Field.MIN_SCORE),
        CURSOR(Field.CURSOR),
        ORDER(Field.ORDER),
        FILTER(Field.FILTER),
        CREATEDAT(Field.CREATED_AT_MS),
        UPDATEDAT(Field.UPDATED_AT_MS),
        QUERY(Field.QUERY),
        APPROXIMATE(Field.EXACT),
        EXPIRESAT(Field.EXPIRES_AT_MS);

        private final Field field;

        Option(Field field) {
            this.field = field;
        }
    }

    private RespRequestParser() {}

    static String getCommandName(RequestKind kind) {
        return COMMAND_NAMES[kind.ordinal()];
    }

    /** Returns the kind of the data command, or null for any other command. */
    static @Nullable RequestKind findKind(RespArguments arguments) {
        for (RequestKind kind : KINDS) {
            if (arguments.matchesKeyword(0, getCommandName(kind))) {
                return kind;
            }
        }
        return null;
    }

    /** Returns the first argument. For a namespace listing, that is the prefix, which may be omitted. */
    static byte[] copyNamespace(RespArguments arguments) {
        if (arguments.getCount() < 2) {
            RequestKind kind = findKind(arguments);
            if (kind == RequestKind.NAMESPACES) {
                return new byte[0];
            }
            throw RequestErrors.createInvalid(
                    (kind != null && kind.hasPrefix() ? "prefix" : "namespace") + " is required");
        }
        return arguments.copyBytes(1);
    }

    static Request parseRequest(RequestKind kind, byte[] namespace, RespArguments arguments, int dimension) {
        RequestBuilder builder = new RequestBuilder(dimension);
        builder.setString(kind.hasPrefix() ? Field.PREFIX : Field.NAMESPACE, namespace);
        int index = 2;
        if (kind.requiresField(Field.ID) && index < arguments.getCount()) {
            builder.setString(Field.ID, arguments.copyBytes(index++));
        }
        while (index < arguments.getCount()) {
            if (kind == RequestKind.BATCH && index == arguments.getCount() - 1) {
                JsonRequestParser.parseField(Field.OPERATIONS, arguments.copyBytes(index++), builder);
            } else {
                index = parseOption(arguments, index, builder);
            }
        }
        return builder.buildRequest(kind);
    }

    /** Parses the option at {@code index}, and returns the index of the next one. */
    private static int parseOption(RespArguments arguments, int index, RequestBuilder builder) {
        Option option = findOption(arguments, index);
        Field field = option.field;
        int valueIndex = index + 1;
        if (option != Option.FULL && option != Option.APPROXIMATE && valueIndex == arguments.getCount()) {
            throw RequestErrors.createInvalid(option + " (" + field.getJsonName() + ") needs a value");
        }
        switch (option) {
            case TAG -> builder.addTag(arguments.copyBytes(valueIndex));
            case REQID, TEXT, QUERY, ORDER, CURSOR -> builder.setString(field, arguments.copyBytes(valueIndex));
            case K, LIMIT, TTL, IFVERSION, MININDEX, CREATEDAT, UPDATEDAT, EXPIRESAT ->
                builder.setInteger(field, arguments.parseLong(valueIndex, field.getJsonName()));
            case MINSCORE -> builder.setMinScore(arguments.parseDouble(valueIndex, field.getJsonName()));
            case META, METAPATCH, FILTER ->
                JsonRequestParser.parseField(field, arguments.copyBytes(valueIndex), builder);
            case VECTOR -> parseVectorBytes(arguments, valueIndex, builder);
            case VALUES -> {
                parseVectorValues(arguments, valueIndex, builder);
                return valueIndex + 1 + builder.getDimension();
            }
            case APPROXIMATE -> {
                builder.setExact(false);
                return valueIndex;
            }
            case FULL -> {
                builder.setWithVector(true);
                return valueIndex;
            }
        }
        return valueIndex + 1;
    }

    private static Option findOption(RespArguments arguments, int index) {
        for (Option option : OPTIONS) {
            if (arguments.matchesKeyword(index, option.name())) {
                return option;
            }
        }
        throw RequestErrors.createInvalid("unknown option " + arguments.quoteText(index));
    }

    private static void parseVectorBytes(RespArguments arguments, int index, RequestBuilder builder) {
        builder.checkVectorByteCount(arguments.getLength(index));
        builder.setVector(arguments.copyFloats(index));
    }

    private static void parseVectorValues(RespArguments arguments, int countIndex, RequestBuilder builder) {
        builder.checkVectorLength(arguments.parseLong(countIndex, "the vector length after VALUES"));
        float[] components = new float[Math.min(builder.getDimension(), arguments.getCount() - countIndex - 1)];
        for (int index = 0; index < components.length; index++) {
            components[index] = arguments.parseFloat(countIndex + 1 + index, "each element of vector");
        }
        builder.setVector(components);
    }
}
