package io.relaymem.mcp.embedding;

import dev.langchain4j.data.embedding.Embedding;
import dev.langchain4j.store.embedding.CosineSimilarity;

/** Arithmetic on embeddings of equal length. */
public final class Vectors {
    private Vectors() {}

    public static double computeSimilarity(float[] first, float[] second) {
        return CosineSimilarity.between(Embedding.from(first), Embedding.from(second));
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
