package io.relaymem.server.config;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;

/** Reads and writes a {@link NodeConfig} as JSON. Every failure is a {@link ConfigException}. */
public final class NodeConfigFile {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .addModule(new SimpleModule().addSerializer(Path.class, ToStringSerializer.instance))
            .build();

    private NodeConfigFile() {}

    /** Reads {@code file}. Relative paths in it are relative to its directory. */
    public static NodeConfig readConfig(Path file) {
        try {
            JsonNode tree = MAPPER.readTree(file.toFile());
            if (tree.path("version").intValue() != NodeConfig.VERSION) {
                throw new ConfigException(
                        "%s: version must be %d, got %s".formatted(file, NodeConfig.VERSION, tree.get("version")));
            }
            return MAPPER.treeToValue(tree, NodeConfig.class)
                    .resolvePaths(file.toAbsolutePath().resolveSibling(""));
        } catch (JsonMappingException e) {
            throw new ConfigException(file + ": " + describeMappingError(e), e);
        } catch (JsonProcessingException e) {
            String line =
                    e.getLocation() == null ? "" : ", line " + e.getLocation().getLineNr();
            throw new ConfigException(file + line + ": " + e.getOriginalMessage(), e);
        } catch (IOException e) {
            throw new ConfigException("cannot read the configuration file " + e.getMessage(), e);
        }
    }

    public static void writeConfig(Path file, NodeConfig config) {
        try {
            Files.writeString(file, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(config) + "\n");
        } catch (IOException e) {
            throw new ConfigException("cannot write the configuration file %s: %s".formatted(file, e), e);
        }
    }

    private static String describeMappingError(JsonMappingException error) {
        String key = error.getPath().stream()
                .map(step -> step.getFieldName() == null ? "[" + step.getIndex() + "]" : "." + step.getFieldName())
                .collect(Collectors.joining())
                .replaceFirst("^\\.", "");
        if (error instanceof UnrecognizedPropertyException unknown) {
            return "unknown key \"%s\"; expected one of %s".formatted(key, unknown.getKnownPropertyIds());
        }
        String reason =
                error.getCause() instanceof ConfigException cause ? cause.getMessage() : error.getOriginalMessage();
        return (key.isEmpty() ? "" : key + ": ") + reason;
    }
}
