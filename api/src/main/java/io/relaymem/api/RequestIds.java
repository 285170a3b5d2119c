package io.relaymem.api;

import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/** Generates UUIDv7 request ids. They are unique but not secret. */
public final class RequestIds {
    private static final long VERSION_BITS = 0x7000;
    private static final long VARIANT_BITS = Long.MIN_VALUE;

    // ThreadLocalRandom is seeded from the clock, so processes that start together could otherwise collide.
    private static final long PROCESS_SALT = UUID.randomUUID().getLeastSignificantBits();

    private RequestIds() {}

    /** Returns a new id for the current time. */
    public static String generateId() {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        return formatId(System.currentTimeMillis(), random.nextInt(), random.nextLong() ^ PROCESS_SALT);
    }

    /** Returns an id for {@code timestampMs} whose other bits come from {@code random}. */
    public static String generateId(long timestampMs, RandomGenerator random) {
        return formatId(timestampMs, random.nextInt(), random.nextLong());
    }

    /** Returns the 36 ASCII bytes of a new id for the current time. */
    public static byte[] generateIdBytes() {
        return generateId().getBytes(StandardCharsets.ISO_8859_1);
    }

    private static String formatId(long timestampMs, int highBits, long lowBits) {
        return new UUID((timestampMs << 16) | VERSION_BITS | (highBits & 0xFFF), VARIANT_BITS | (lowBits >>> 2))
                .toString();
    }
}
