package io.relaymem.verification.history;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The history file: a header line, then one JSON object per line, in approximate order of completion. */
public final class HistoryFormat {
    static final String HEADER = "{\"type\":\"relaymem-history\",\"version\":2}";

    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(MapperFeature.AUTO_DETECT_IS_GETTERS)
            .build();
    private static final ObjectReader READER = MAPPER.readerFor(HistoryRecord.class);
    private static final ObjectWriter WRITER = MAPPER.writerFor(HistoryRecord.class);

    private HistoryFormat() {}

    static byte[] encodeRecord(HistoryRecord record) throws JsonProcessingException {
        return WRITER.writeValueAsBytes(record);
    }

    public static HistoryRecord parseRecord(String line) {
        try {
            return READER.readValue(line);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("malformed history record: " + line, e);
        }
    }

    /** Returns the lines after the header. The caller closes the stream. */
    @SuppressWarnings("StreamResourceLeak")
    public static Stream<String> readLines(Path file) throws IOException {
        requireHeader(file);
        return Files.lines(file).skip(1);
    }

    /** Throws unless {@code file} is a history of this version. */
    public static void requireHeader(Path file) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new IllegalArgumentException("history file " + file + " does not exist");
        }
        try (InputStream input = Files.newInputStream(file)) {
            if (!HEADER.equals(new String(input.readNBytes(HEADER.length()), StandardCharsets.UTF_8))) {
                throw new IllegalArgumentException(file + " is not a history: its first line must be " + HEADER);
            }
        }
    }
}
