package io.relaymem.bench.workload;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads workloads. Each is a JSON object whose fields replace those of {@code steady}. */
public final class Workloads {
    public static final List<String> NAMES = List.of(
            "main-job",
            "steady",
            "small-users",
            "large-namespace",
            "point",
            "many-clients",
            "write-only",
            "storm",
            "plain-clients",
            "heavy-writes",
            "noisy-user",
            "embeddings",
            "expiring",
            "fleet-share");

    private static final ObjectMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(
                    DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES,
                            DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES,
                    DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .build();

    private Workloads() {}

    /**
     * Returns a built-in workload or the one in a file, or throws {@link IllegalArgumentException} naming the error.
     *
     * @param overrides field values that replace the workload's: JSON, or a single word
     * @param durationSeconds a new duration, to which the times of events and bursts are scaled
     */
    public static Workload loadWorkload(
            String nameOrFile, Map<String, String> overrides, @Nullable Integer durationSeconds) {
        try {
            ObjectNode fields = readFields("steady").put("name", nameOrFile).setAll(readFields(nameOrFile));
            for (Map.Entry<String, String> override : overrides.entrySet()) {
                String value = override.getValue();
                fields.set(
                        override.getKey(),
                        value.matches("[a-z][\\w-]*") ? fields.textNode(value) : JSON.readTree(value));
            }
            for (JsonNode group : fields.path("namespaces")) {
                if (group instanceof ObjectNode groupFields) {
                    groupFields.putIfAbsent("size_sigma", fields.numberNode(0));
                }
            }
            Workload workload = JSON.treeToValue(fields, Workload.class);
            if (durationSeconds == null) {
                return workload;
            }
            scaleTimes(fields, (double) durationSeconds / workload.durationSeconds());
            return JSON.treeToValue(fields.put("duration_seconds", durationSeconds), Workload.class);
        } catch (IOException e) {
            throw new IllegalArgumentException("workload " + nameOrFile + ": " + describeError(e), e);
        }
    }

    private static ObjectNode readFields(String nameOrFile) throws IOException {
        boolean builtIn = NAMES.contains(nameOrFile);
        if (!builtIn && !Files.exists(Path.of(nameOrFile))) {
            throw new IOException("no such file; the built-in workloads are " + String.join(", ", NAMES));
        }
        try (InputStream input = builtIn
                ? Workloads.class.getResourceAsStream(nameOrFile + ".json")
                : Files.newInputStream(Path.of(nameOrFile))) {
            if (JSON.readTree(input) instanceof ObjectNode fields) {
                return fields;
            }
            throw new IOException("the file must contain a JSON object");
        }
    }

    private static void scaleTimes(ObjectNode fields, double factor) {
        for (JsonNode timed : fields.findParents("at_seconds")) {
            for (String field : List.of("at_seconds", "duration_seconds")) {
                if (timed.has(field)) {
                    // Rounding keeps an event at the very end from exceeding the new duration.
                    ((ObjectNode) timed).put(field, Math.rint(timed.get(field).asDouble() * factor * 1e6) / 1e6);
                }
            }
        }
    }

    private static @Nullable String describeError(IOException error) {
        if (error.getCause() instanceof IllegalArgumentException invalidValue) {
            return invalidValue.getMessage();
        }
        return switch (error) {
            case JsonMappingException mapping ->
                "field "
                        + mapping.getPath().stream()
                                .map(step -> Objects.requireNonNullElse(
                                        step.getFieldName(), Integer.toString(step.getIndex())))
                                .collect(Collectors.joining("."))
                        + ": " + mapping.getOriginalMessage();
            case JsonProcessingException syntax
            when syntax.getLocation() != null ->
                "line " + syntax.getLocation().getLineNr() + ": " + syntax.getOriginalMessage();
            default -> error.getMessage();
        };
    }
}
