package io.relaymem.cli.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Ascii;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.function.IntFunction;

/** The extended attribute that names the clusters of an export. A field in the lines would fail earlier releases' imports. */
final class ExportClusterIds {
    private static final String ATTRIBUTE = "user:relaymem.cluster_ids";

    /** A copy onto an existing file replaces the content and keeps that file's attributes. */
    private static final String HASH_ATTRIBUTE = "user:relaymem.sha256";

    /** On ext4, all attributes of a file share 4 KiB, which then suffice for about 250 clusters. */
    private static final int ID_PREFIX_LENGTH = 8;

    private ExportClusterIds() {}

    static void recordIds(Path file, Map<Integer, String> idsBySlot) {
        String value = Joiner.on(',')
                .withKeyValueSeparator('=')
                .join(Maps.transformValues(idsBySlot, ExportClusterIds::shortenId));
        try {
            Files.setAttribute(file, ATTRIBUTE, value.getBytes(US_ASCII));
            Files.setAttribute(file, HASH_ATTRIBUTE, computeHash(file));
        } catch (IOException | UnsupportedOperationException _) {
            // The file system has no extended attributes, so the next export needs --overwrite.
        }
    }

    /** Returns whether {@code file} names a cluster, and still has the content for which it was named. */
    static boolean hasIdsOfContent(Path file) {
        try {
            return ((byte[]) Files.getAttribute(file, ATTRIBUTE)).length > 0
                    && Arrays.equals((byte[]) Files.getAttribute(file, HASH_ATTRIBUTE), computeHash(file));
        } catch (IOException | UnsupportedOperationException _) {
            return false;
        }
    }

    /** Returns false if {@code file} names no cluster. {@code getId} returns the id of a slot's owner. */
    static boolean namesAnotherCluster(Path file, IntFunction<String> getId) {
        Map<String, String> recordedIds;
        try {
            recordedIds = Splitter.on(',')
                    .omitEmptyStrings()
                    .withKeyValueSeparator('=')
                    .split(new String((byte[]) Files.getAttribute(file, ATTRIBUTE), US_ASCII));
        } catch (IOException | UnsupportedOperationException _) {
            return false;
        } catch (IllegalArgumentException _) {
            return true;
        }
        return recordedIds.entrySet().stream().anyMatch(entry -> {
            Integer slot = Ints.tryParse(entry.getKey());
            return slot == null || !entry.getValue().equals(shortenId(getId.apply(slot)));
        });
    }

    private static byte[] computeHash(Path file) throws IOException {
        return MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString().getBytes(US_ASCII);
    }

    private static String shortenId(String id) {
        return Ascii.truncate(id, ID_PREFIX_LENGTH, "");
    }
}
