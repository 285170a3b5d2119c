package io.relaymem.api.vector;

import java.util.Arrays;
import java.util.Locale;

/** How a vector is stored. Each stored vector names its own type, so the ordinals are part of the format. */
public enum VectorType {
    FLOAT32,
    FLOAT16,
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
