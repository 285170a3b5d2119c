package io.relaymem.api.vector;

import java.util.Arrays;
import java.util.Locale;

/** How a vector is stored. Each stored vector names its own type, so the ordinals are part of the format. */
public enum VectorType {
    /** The default, because it returns each vector as it was written, and has the fastest search above 128 dimensions. */
    FLOAT32,
    /** Halves a vector's bytes. Select it if RAM limits the cluster and rounding is acceptable. See journal/vector-types.md. */
    FLOAT16,
    /** Like {@link #FLOAT16}, with about a quarter of the bytes and a larger rounding error. */
    INT8;

    private static final VectorType[] TYPES = values();

    public static VectorType fromOrdinal(int ordinal) {
        return TYPES[ordinal];
    }

    /** Throws {@link IllegalArgumentException} unless {@code label} is a result of {@link #toString}. */
    public static VectorType parseLabel(String label) {
        return Arrays.stream(TYPES)
                .filter(type -> type.toString().equals(label))
                .findFirst()
                .orElseThrow(() ->
                        new IllegalArgumentException("vector_type must be float32, float16 or int8, got " + label));
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
