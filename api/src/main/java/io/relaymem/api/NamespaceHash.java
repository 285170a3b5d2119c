package io.relaymem.api;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** The 64-bit hash that log entries and read barriers use for a namespace. It is part of the disk and peer formats. */
public final class NamespaceHash {
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private NamespaceHash() {}

    public static long computeHash(byte[] namespace) {
        return HASHER.hashBytesToLong(namespace);
    }
}
