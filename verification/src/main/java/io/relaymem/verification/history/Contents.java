package io.relaymem.verification.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Expands seeds into field values, and hashes returned values, so that a history stays small. */
public final class Contents {
    public static final int DIMENSION = 64;
    public static final List<String> TAGS = List.of("food", "work", "Work", "två ord");

    public static final String METADATA_KEY = "n";
    public static final String COMMON_WORD = "茶";
    public static final String REPEATED_WORD = "tea";
    private static final int LONG_TEXT_PERIOD = 256;

    private Contents() {}

    /** Returns a text with characters that JSON and RESP must escape or frame; a few are about 8 KiB long. */
    public static String createText(int seed) {
        return seed + " \"" + COMMON_WORD + "\"\r\n" + ("likes " + REPEATED_WORD + " ").repeat(countRepeats(seed));
    }

    /** Returns how often the text of {@code seed} has {@link #REPEATED_WORD}. */
    public static int countRepeats(int seed) {
        return seed % LONG_TEXT_PERIOD == 0 ? 800 : Math.floorMod(seed, 8);
    }

    public static List<String> createTags(int tagMask) {
        List<String> tags = new ArrayList<>(Integer.bitCount(tagMask));
        for (int bit = 0; bit < TAGS.size(); bit++) {
            if ((tagMask & (1 << bit)) != 0) {
                tags.add(TAGS.get(bit));
            }
        }
        return tags;
    }

    public static float[] createVector(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        float[] vector = new float[DIMENSION];
        for (int i = 0; i < DIMENSION; i++) {
            vector[i] = random.nextFloat() * 2 - 1;
        }
        return vector;
    }

    public static String createMetadata(int seed) {
        return "{\"" + METADATA_KEY + "\":" + createMetadataNumber(seed) + "}";
    }

    /** Returns an integer that fits neither a long nor a double, and increases with {@code seed}. */
    public static String createMetadataNumber(int seed) {
        return seed + "00000000000000000001";
    }

    /** Hashes the fields; the order of tags and the spacing of the metadata do not matter. */
    public static int hashContent(String text, List<String> tags, @Nullable String metadata) {
        int tagHash = 0;
        for (String tag : tags) {
            tagHash += tag.hashCode();
        }
        return Objects.hash(text, tagHash, metadata == null ? "{}" : metadata.replace(" ", ""));
    }
}
