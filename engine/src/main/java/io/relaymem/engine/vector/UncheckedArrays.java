package io.relaymem.engine.vector;

import java.util.Objects;
import org.agrona.UnsafeApi;

/** Array reads without a range check, for short inner loops in which the checks would be a third of the instructions. */
final class UncheckedArrays {
    private static final long INT_ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(int[].class);
    private static final long LONG_ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(long[].class);

    private UncheckedArrays() {}

    // The null checks tell the compiler that the access is on the heap, so that it needs no ordering with other
    // accesses.
    static int getInt(int[] array, long index) {
        return UnsafeApi.getInt(Objects.requireNonNull(array), INT_ARRAY_OFFSET + index * Integer.BYTES);
    }

    static long getLong(long[] array, long index) {
        return UnsafeApi.getLong(Objects.requireNonNull(array), LONG_ARRAY_OFFSET + index * Long.BYTES);
    }
}
