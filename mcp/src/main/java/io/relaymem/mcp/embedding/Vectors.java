package io.relaymem.mcp.embedding;

import dev.langchain4j.data.embedding.Embedding;
import dev.langchain4j.store.embedding.CosineSimilarity;

/** Arithmetic on embeddings of equal length. */
public final class Vectors {
    private Vectors() {}

    public static double computeSimilarity(float[] first, float[] second) {
        return CosineSimilarity.between(Embedding.from(first), Embedding.from(second));
    }

    /** Returns the Euclidean distance between the two directions, from 0 to 2. */
    static double computeUnitDistance(float[] first, float[] second) {
        return Math.sqrt(Math.max(0, 2 - 2 * computeSimilarity(first, second)));
    }

    static float[] computeWeightedMean(float[] first, float[] second, float firstWeight) {
        float[] mean = new float[first.length];
        for (int i = 0; i < mean.length; i++) {
            mean[i] = firstWeight * first[i] + (1 - firstWeight) * second[i];
        }
        return mean;
    }

    /** Returns whether {@code vector} is finite and not zero. */
    static boolean hasDirection(float[] vector) {
        return computeSimilarity(vector, vector) > 0;
    }
}
