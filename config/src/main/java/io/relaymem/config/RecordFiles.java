package io.relaymem.config;

import com.fasterxml.jackson.core.ErrorReportConfiguration;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.fasterxml.jackson.databind.type.LogicalType;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the JSON files that an operator may edit, each as one record. Every failure is a {@link
 * ConfigException} that names the key or the line at fault.
 */
public final class RecordFiles {
    private static final SnakeCaseStrategy NAMING = new SnakeCaseStrategy();
    private static final Set<Class<?>> INTEGER_TYPES = Set.of(int.class, Integer.class, long.class, Long.class);

    /** Syntax errors quote only a few characters, in case a file with a secret was named by mistake. */
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .errorReportConfiguration(
                    ErrorReportConfiguration.builder().maxErrorTokenLength(8).build())
            .build();

    private static final JsonMapper MAPPER = JsonMapper.builder(FACTORY)
            .propertyNamingStrategy(NAMING)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            // As a name or prefix, 1.10 would become "1.1". An integer keeps its digits, so it is accepted.
            .withCoercionConfig(
                    LogicalType.Textual,
                    config -> config.setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                            .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
            .addModule(new SimpleModule().addSerializer(Path.class, ToStringSerializer.instance))
            .build();

    private RecordFiles() {}

    /** Reads {@code file} as a {@code recordType}. {@code precondition} sees the content before its keys are checked. */
    public static <T> T readRecord(Path file, Class<T> recordType, Consumer<JsonNode> precondition) {
        return bindRecord(file.toString(), () -> MAPPER.readTree(file.toFile()), recordType, precondition);
    }

    /** Like {@link #readRecord}, for {@code json} that errors call {@code source}. */
    public static <T> T parseRecord(String source, byte[] json, Class<T> recordType) {
        return bindRecord(source, () -> MAPPER.readTree(json), recordType, _ -> {});
    }

    public static String formatRecord(Record value) {
        return MAPPER.valueToTree(value).toString();
    }

    private interface TreeReader {
        JsonNode readTree() throws IOException;
    }

    private static <T> T bindRecord(
            String source, TreeReader reader, Class<T> recordType, Consumer<JsonNode> precondition) {
        try {
            JsonNode tree = reader.readTree();
            if (!tree.isObject()) {
                throw new ConfigException(source + ": expected a JSON object");
            }
            precondition.accept(tree);
            checkKeys(source, "", tree, recordType);
            return MAPPER.treeToValue(tree, recordType);
        } catch (JsonMappingException e) {
            throw new ConfigException(source + ": " + describeMappingError(e), e);
        } catch (JsonProcessingException e) {
            String line =
                    e.getLocation() == null ? "" : ", line " + e.getLocation().getLineNr();
            throw new ConfigException(source + line + ": " + e.getOriginalMessage(), e);
        } catch (IOException e) {
            throw new ConfigException("cannot read the configuration file " + e.getMessage(), e);
        }
    }

    static void writeRecord(Path file, Record value) {
        try {
            Files.writeString(
                    file,
                    MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n",
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.SYNC);
        } catch (IOException e) {
            throw new ConfigException("cannot write the configuration file %s: %s".formatted(file, e), e);
        }
    }

    public static void checkVersion(Path file, JsonNode tree, int newestVersion) {
        int version = tree.path("version").intValue();
        if (version < 1 || version > newestVersion) {
            String expected = newestVersion == 1 ? "1" : "from 1 to " + newestVersion;
            throw new ConfigException("%s: version must be %s, got %s".formatted(file, expected, tree.get("version")));
        }
    }

    /** Runs before binding, because Jackson reports a misspelt key as the absence of the correct one. */
    private static void checkKeys(String source, String keyPrefix, JsonNode object, Class<?> recordType) {
        Map<String, JavaType> typesByKey = new LinkedHashMap<>();
        for (RecordComponent component : recordType.getRecordComponents()) {
            typesByKey.put(NAMING.translate(component.getName()), MAPPER.constructType(component.getGenericType()));
        }
        for (Map.Entry<String, JsonNode> entry : object.properties()) {
            String key = keyPrefix + entry.getKey();
            JsonNode value = entry.getValue();
            JavaType type = typesByKey.get(entry.getKey());
            if (type == null) {
                throw new ConfigException(
                        "%s: unknown key \"%s\"; expected one of %s".formatted(source, key, typesByKey.keySet()));
            } else if (type.isRecordType()) {
                checkKeys(source, key + ".", value, type.getRawClass());
            } else if (type.isCollectionLikeType() && type.getContentType().isRecordType() && value.isArray()) {
                for (int index = 0; index < value.size(); index++) {
                    if (value.get(index).isNull()) {
                        throw new ConfigException("%s: %s[%d] must not be null".formatted(source, key, index));
                    }
                    checkKeys(
                            source,
                            key + "[" + index + "].",
                            value.get(index),
                            type.getContentType().getRawClass());
                }
            }
        }
    }

    private static String describeMappingError(JsonMappingException error) {
        String key = error.getPath().stream()
                .map(step -> step.getFieldName() == null ? "[" + step.getIndex() + "]" : "." + step.getFieldName())
                .collect(Collectors.joining())
                .replaceFirst("^\\.", "");
        return (key.isEmpty() ? "" : key + ": ") + describeReason(error);
    }

    private static @Nullable String describeReason(JsonMappingException error) {
        if (error instanceof InvalidFormatException invalid && INTEGER_TYPES.contains(invalid.getTargetType())) {
            return "expected an integer, got " + invalid.getValue();
        }
        if (error.getCause() instanceof ConfigException cause) {
            return cause.getMessage();
        }
        return error instanceof MismatchedInputException mismatch && mismatch.getTargetType() != null
                ? "expected " + describeType(mismatch.getTargetType())
                : error.getOriginalMessage();
    }

    /** Names the JSON form of {@code type}, because Jackson's messages name Java classes. */
    private static String describeType(Class<?> type) {
        if (INTEGER_TYPES.contains(type)) {
            return "an integer";
        } else if (type == boolean.class || type == Boolean.class) {
            return "true or false";
        } else if (type == UUID.class) {
            return "a UUID";
        } else if (type.isArray() || Collection.class.isAssignableFrom(type)) {
            return "an array";
        }
        return type.isRecord() || Map.class.isAssignableFrom(type) ? "an object" : "a string";
    }
}
