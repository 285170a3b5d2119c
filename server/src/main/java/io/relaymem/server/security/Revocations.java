package io.relaymem.server.security;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An immutable set of revoked tokens, each as the first 64 bits of its hash. A revocation is permanent, so nodes agree by
 * forming the union of their sets, and need neither an order nor a quorum.
 */
public record Revocations(ImmutableSortedSet<Long> fingerprints) {
    public static final int MAX_COUNT = 65_536;
    public static final Revocations NONE = new Revocations(ImmutableSortedSet.of());

    public static Revocations ofHashes(List<String> tokenHashes) {
        return ofFingerprints(tokenHashes.stream().map(Revocations::computeFingerprint));
    }

    /** Throws {@link IllegalArgumentException} if {@code input} is malformed. */
    public static Revocations decode(ByteBuffer input) {
        if (input.remaining() % Long.BYTES != 0 || input.remaining() / Long.BYTES > MAX_COUNT) {
            throw new IllegalArgumentException("invalid length of the revocations: " + input.remaining());
        }
        LongBuffer values = input.slice().order(ByteOrder.BIG_ENDIAN).asLongBuffer();
        return ofFingerprints(IntStream.range(0, values.limit()).mapToObj(values::get));
    }

    public byte[] encode() {
        ByteBuffer output = ByteBuffer.allocate(fingerprints.size() * Long.BYTES);
        fingerprints.forEach(output::putLong);
        return output.array();
    }

    public int getCount() {
        return fingerprints.size();
    }

    public boolean containsHash(String tokenHash) {
        return fingerprints.contains(computeFingerprint(tokenHash));
    }

    /** Returns this set with as many elements of {@code other} as {@link #MAX_COUNT} permits. */
    public Revocations merge(Revocations other) {
        return ofFingerprints(Sets.union(fingerprints, other.fingerprints).stream());
    }

    static Revocations ofFingerprints(Stream<Long> values) {
        return new Revocations(ImmutableSortedSet.copyOf(values.limit(MAX_COUNT).toList()));
    }

    private static long computeFingerprint(String tokenHash) {
        return HexFormat.fromHexDigitsToLong(tokenHash, 0, 2 * Long.BYTES);
    }
}
