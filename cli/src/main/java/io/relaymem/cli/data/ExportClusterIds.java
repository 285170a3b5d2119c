package io.relaymem.cli.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Ascii;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** The extended attribute that names the clusters of an export. A field in the lines would fail earlier releases' imports. */
final class ExportClusterIds {
    private static final String ATTRIBUTE = "user:relaymem.cluster_ids";

    /** On ext4, all attributes of a file share 4 KiB, which then suffice for about 250 clusters. */
    private static final int ID_PREFIX_LENGTH = 8;

    private ExportClusterIds() {}

    static void recordIds(Path file, Map<String, String> clusterIds) {
        String value = Joiner.on(',').withKeyValueSeparator('=').join(shortenIds(clusterIds));
        try {
            Files.setAttribute(file, ATTRIBUTE, value.getBytes(US_ASCII));
        } catch (IOException | UnsupportedOperationException _) {
            // The file system has no extended attributes, so only ExportOrigin protects the file.
        }
    }

    /** Returns false if {@code file} names no cluster. Either export may lack the id of a cluster that was down. */
    static boolean namesAnotherCluster(Path file, Map<String, String> clusterIds) {
        try {
            Map<String, String> recordedIds = Splitter.on(',')
                    .omitEmptyStrings()
                    .withKeyValueSeparator('=')
                    .split(new String((byte[]) Files.getAttribute(file, ATTRIBUTE), US_ASCII));
            MapDifference<String, String> difference = Maps.difference(recordedIds, shortenIds(clusterIds));
            return !recordedIds.isEmpty()
                    && (!difference.entriesDiffering().isEmpty()
                            || difference.entriesInCommon().isEmpty());
        } catch (IOException | UnsupportedOperationException _) {
            return false;
        }
    }

    private static Map<String, String> shortenIds(Map<String, String> clusterIds) {
        return Maps.transformValues(clusterIds, id -> Ascii.truncate(id, ID_PREFIX_LENGTH, ""));
    }
}
