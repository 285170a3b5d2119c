package io.relaymem.engine.approximate;

import static io.relaymem.engine.offheap.NativeMemory.clearBytes;
import static io.relaymem.engine.offheap.NativeMemory.copyFloats;
import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.putInt;

import io.relaymem.engine.vector.SignCodes;
import java.util.Arrays;
import org.agrona.UnsafeApi;

/**
 * The centers of the clusters of rotated unit vectors, relative to their common mean, and one iteration of k-means. They are first
 * sums of points, and can be searched after {@link #finishSums}.
 */
final class Centroids {
    static final int MAX_COUNT = 4096;

    private final float[] origin;
    private final int[] pointCounts;
    private final long address;
    private final SignCodes codes;
    private long[] blocks = {};

    /** All points are relative to {@code origin}. */
    Centroids(int count, float[] origin) {
        this.origin = origin;
        pointCounts = new int[count];
        codes = new SignCodes(origin.length);
        // One more vector of zeros is the center of the codes.
        address = UnsafeApi.allocateMemory(getVectorBytes() * (count + 1));
        clearBytes(address, getVectorBytes() * (count + 1));
    }

    int getCount() {
        return pointCounts.length;
    }

    float[] getOrigin() {
        return origin;
    }

    long getAddress(int index) {
        return address + index * getVectorBytes();
    }

    /** Returns the blocks of the centroids' {@link SignCodes}, in their order. */
    long[] getBlocks() {
        return blocks;
    }

    long getByteCount() {
        return getVectorBytes() * (getCount() + 1) + codes.getByteCount();
    }

    void addPoint(int index, float[] point) {
        pointCounts[index]++;
        for (int i = 0; i < point.length; i++) {
            long component = getAddress(index) + (long) i * Float.BYTES;
            putInt(component, Float.floatToRawIntBits(Float.intBitsToFloat(getInt(component)) + point[i]));
        }
    }

    /** Returns the means of the sums that have a point, or the origin alone if none has. Their origin is the mean of all points. */
    Centroids finishSums() {
        int totalCount = Math.max(1, Arrays.stream(pointCounts).sum());
        float[] point = new float[origin.length];
        float[] shift = new float[origin.length];
        for (int index = 0; index < getCount(); index++) {
            copyFloats(getAddress(index), point);
            for (int i = 0; i < point.length; i++) {
                shift[i] += point[i] / totalCount;
            }
        }
        int usedCount =
                (int) Arrays.stream(pointCounts).filter(count -> count > 0).count();
        Centroids means = new Centroids(Math.max(1, usedCount), origin.clone());
        for (int i = 0; i < shift.length; i++) {
            means.origin[i] += shift[i];
        }
        for (int index = 0, meanIndex = 0; index < getCount(); index++) {
            if (pointCounts[index] > 0) {
                copyFloats(getAddress(index), point);
                for (int i = 0; i < point.length; i++) {
                    point[i] = point[i] / pointCounts[index] - shift[i];
                }
                means.addPoint(meanIndex++, point);
            }
        }
        means.encodePoints();
        return means;
    }

    void freeMemory() {
        codes.clear();
        UnsafeApi.freeMemory(address);
    }

    private void encodePoints() {
        float[] point = new float[origin.length];
        for (int index = 0; index < getCount(); index++) {
            copyFloats(getAddress(index), point);
            codes.addPoint(index, point, getAddress(getCount()));
        }
        blocks = new long[codes.getBlockCount()];
        Arrays.setAll(blocks, codes::getBlock);
    }

    private long getVectorBytes() {
        return (long) origin.length * Float.BYTES;
    }
}
