package io.relaymem.bench.check;

/** A vector and its length, for cosines in double precision. */
final class ReferenceVector {
    private final float[] values;
    private final double length;

    ReferenceVector(float[] values) {
        this.values = values;
        length = Math.sqrt(computeDotProduct(values, values));
    }

    double computeCosine(ReferenceVector other) {
        return computeDotProduct(values, other.values) / (length * other.length);
    }

    /** Four independent sums hide the latency of an addition. */
    private static double computeDotProduct(float[] first, float[] second) {
        double sum0 = 0;
        double sum1 = 0;
        double sum2 = 0;
        double sum3 = 0;
        int i = 0;
        for (; i + 3 < first.length; i += 4) {
            sum0 += (double) first[i] * second[i];
            sum1 += (double) first[i + 1] * second[i + 1];
            sum2 += (double) first[i + 2] * second[i + 2];
            sum3 += (double) first[i + 3] * second[i + 3];
        }
        for (; i < first.length; i++) {
            sum0 += (double) first[i] * second[i];
        }
        return sum0 + sum1 + sum2 + sum3;
    }
}
