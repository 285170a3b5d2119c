package io.relaymem.cli.data;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.relaymem.api.Limits;
import io.relaymem.api.parse.RequestErrors;
import java.io.CharConversionException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an export may replace {@code file}: only if that is an earlier export of the same cluster and namespaces.
 *
 * @param fetchClusterId returns the current id of the owner of a slot
 * @param isSelected whether the new export selects a namespace
 * @param hasMemories whether a namespace has memories in the cluster
 */
record ExportReplacement(
        Path file, IntFunction<String> fetchClusterId, Predicate<String> isSelected, Predicate<String> hasMemories) {
    private static final ObjectMapper JSON = new ObjectMapper(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNumberLength(Limits.MAX_REQUEST_BYTES)
                            .build())
                    .build())
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
    private static final String NOT_AN_EXPORT = "it is not an export";

    /** An exported line has all fields. A line that was written for an import needs no version. */
    record Line(
            @Nullable String namespace,
            @Nullable String id,
            @Nullable Long version) {}

    void requireEarlierExport() throws IOException {
        if (!hasContent()) {
            return;
        }
        boolean sharesNamespace = false;
        try (JsonParser parser = JSON.createParser(file.toFile())) {
            String previousNamespace = null;
            while (parser.nextToken() != null) {
                Line line = readLine(parser);
                String namespace = Objects.requireNonNull(line.namespace());
                if (!isSelected.test(namespace)) {
                    throw createRefusal("this export omits its namespace " + RequestErrors.quoteValue(namespace));
                }
                if (!sharesNamespace && !namespace.equals(previousNamespace)) {
                    sharesNamespace = hasMemories.test(namespace);
                }
                previousNamespace = namespace;
            }
        } catch (JsonProcessingException | CharConversionException _) {
            throw createRefusal(NOT_AN_EXPORT);
        }
        if (!sharesNamespace) {
            throw createRefusal("the cluster has none of its namespaces");
        }
        requireSameClusters();
        if (!ExportClusterIds.hasIdsOfContent(file)) {
            throw createRefusal(
                    "no extended attribute shows that its content is from this cluster, as after a copy, an edit or an upgrade");
        }
    }

    /** A cluster may have been restored since {@link #requireEarlierExport}. */
    void requireSameClusters() throws IOException {
        if (hasContent() && ExportClusterIds.namesAnotherCluster(file, fetchClusterId)) {
            throw createRefusal("it was exported from another cluster");
        }
    }

    /** The memories may have been deleted since {@link #requireEarlierExport}. */
    void requireLines(long lineCount) throws IOException {
        if (lineCount == 0 && hasContent()) {
            throw createRefusal("this export is empty");
        }
    }

    private Line readLine(JsonParser parser) throws IOException {
        Line line = parser.hasToken(JsonToken.START_OBJECT) ? parser.readValueAs(Line.class) : null;
        if (line == null || line.namespace() == null || line.id() == null || line.version() == null) {
            throw createRefusal(NOT_AN_EXPORT);
        }
        return line;
    }

    private boolean hasContent() throws IOException {
        return Files.exists(file) && Files.size(file) > 0;
    }

    private IllegalArgumentException createRefusal(String reason) {
        return new IllegalArgumentException(
                file + " exists and is kept, because " + reason + "; use another FILE, or --overwrite");
    }
}
