package io.relaymem.engine.format;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** The hash function for values that replicas must agree on. It is part of the command and snapshot formats. */
public final class StableHash {
    public static final Hasher64 HASHER = Hashing.komihash5_0();

    private StableHash() {}
}
