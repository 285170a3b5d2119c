package io.relaymem.mcp;

import static io.relaymem.mcp.MemoryTools.JSON;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.mcp.embedding.Embedder;
import io.relaymem.mcp.embedding.EmbeddingException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.charset.CharacterCodingException;
import java.util.List;

/** {@code --embed}: answers each line with the vector and the tags that {@code remember} would store for its text. */
record EmbeddingFilter(Embedder embedder, EmbeddingTags tags) {
    /** Returns whether every line got a vector. */
    boolean embedLines(InputStream input, PrintStream output) throws IOException {
        boolean hasFailure = false;
        LineReader lines = new LineReader(input);
        while (lines.startLine()) {
            byte[] line = lines.readBoundedLine();
            if (!new String(line, UTF_8).isBlank()) {
                ObjectNode result = embedLine(line);
                hasFailure |= result.has("error");
                output.writeBytes((result + "\n").getBytes(UTF_8));
                output.flush();
            }
        }
        return !hasFailure;
    }

    private ObjectNode embedLine(byte[] line) {
        ObjectNode result = JSON.createObjectNode();
        try {
            JsonNode text = JSON.reader()
                    .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .readTree(LineReader.decodeLine(line));
            if (text.isTextual()) {
                float[] vector = embedder.embedText(text.asText());
                return result.putPOJO("vector", vector)
                        .putPOJO("tags", tags.addReservedTags(List.of(), text.asText(), vector));
            }
        } catch (EmbeddingException e) {
            return result.put("error", e.getMessage());
        } catch (JsonProcessingException | CharacterCodingException _) {
            // The result below describes a valid line.
        }
        return result.put(
                "error",
                "each line must be one JSON string in UTF-8, of at most " + LineReader.MAX_LINE_BYTES + " bytes");
    }
}
