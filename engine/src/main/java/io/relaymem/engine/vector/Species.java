package io.relaymem.engine.vector;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The SIMD types of this CPU, of up to 512 bits.
 *
 * <p>The compiler keeps a vector in a register only if it knows its exact class. It often does not for a vector
 * that a loop carries, or that a method which was not inlined takes or returns, and then allocates an object for each
 * operation. Sums therefore pass through arrays.
 */
public final class Species {
    static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED.length() > VectorBlock.LANE_COUNT
            ? FloatVector.SPECIES_512
            : FloatVector.SPECIES_PREFERRED;
    static final VectorSpecies<Integer> INTS = FLOATS.withLanes(int.class);

    private Species() {}

    public static int getBitCount() {
        return INTS.vectorBitSize();
    }
}
