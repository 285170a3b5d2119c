package io.relaymem.cli.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/** The extended attribute that names the clusters of an export. A field in the lines would fail earlier releases' imports. */
final class ExportClusterIds {
    private static final String ATTRIBUTE = "user:relaymem.cluster_ids";

    /** On ext4, all attributes of a file share 4 KiB. One id in common identifies a fleet. */
    private static final int MAX_ID_COUNT = 64;

    private ExportClusterIds() {}

    static void recordIds(Path file, Collection<String> clusterIds) {
        String value = clusterIds.stream().sorted().limit(MAX_ID_COUNT).collect(Collectors.joining("\n"));
        try {
            Files.setAttribute(file, ATTRIBUTE, value.getBytes(US_ASCII));
        } catch (IOException | UnsupportedOperationException _) {
            // The file system has no extended attributes, so only ExportOrigin protects the file.
        }
    }

    /** Returns false if {@code file} names no cluster. */
    static boolean namesOnlyOtherClusters(Path file, Collection<String> clusterIds) {
        try {
            List<String> recordedIds = new String((byte[]) Files.getAttribute(file, ATTRIBUTE), US_ASCII)
                    .lines()
                    .toList();
            return !recordedIds.isEmpty() && recordedIds.stream().noneMatch(clusterIds::contains);
        } catch (IOException | UnsupportedOperationException _) {
            return false;
        }
    }
}
