package io.relaymem.admin.support;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import io.relaymem.admin.ClusterException;
import io.relaymem.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** Reads and atomically replaces the JSON files of a cluster directory. */
public final class JsonFiles {
    public static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .addModule(new SimpleModule().addSerializer(Path.class, ToStringSerializer.instance))
            .build();

    private JsonFiles() {}

    /** Returns the JSON object of {@code value}, with the field names in snake case. */
    public static ObjectNode toTree(Record value) {
        return MAPPER.valueToTree(value);
    }

    public static <T> T readFile(Path file, Class<T> type) {
        try {
            return MAPPER.readValue(file.toFile(), type);
        } catch (JsonProcessingException e) {
            throw new ClusterException(file + " is invalid: " + e.getOriginalMessage(), e);
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("read " + file, e);
        }
    }

    /** The caller holds the directory lock, which also protects the temporary file. */
    public static void replaceFile(Path file, Object value) {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        try {
            String json = MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n";
            Files.writeString(
                    temporaryFile,
                    json,
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.SYNC);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            PrivateFiles.syncDirectory(Objects.requireNonNull(file.getParent()));
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("write " + file, e);
        }
    }
}
