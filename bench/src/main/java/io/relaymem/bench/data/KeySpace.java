package io.relaymem.bench.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.relaymem.bench.workload.Workload;
import io.relaymem.bench.workload.Workload.NamespaceGroup;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Numbers the namespaces and ids of a workload. A key is the number of one id in one namespace. A namespace has twice
 * as many keys as memories, so toggling a uniformly chosen key inserts and deletes equally often and keeps the size level.
 */
public final class KeySpace {
    public static final int NO_KEY = -1;

    private static final int ID_DIGITS = 6;
    private static final byte ID_PREFIX = 'm';

    private final byte[][] names;
    private final int[] firstKeys;
    private final double[] trafficWeights;

    public KeySpace(Workload workload, String namePrefix) {
        int namespaceCount =
                workload.namespaces().stream().mapToInt(NamespaceGroup::count).sum();
        names = new byte[namespaceCount][];
        firstKeys = new int[namespaceCount + 1];
        trafficWeights = new double[namespaceCount];
        int namespace = 0;
        for (NamespaceGroup group : workload.namespaces()) {
            double[] zipfWeights = IntStream.rangeClosed(1, group.count())
                    .mapToDouble(rank -> Math.pow(rank, -workload.zipfExponent()))
                    .toArray();
            double scale = group.trafficWeight() / Arrays.stream(zipfWeights).sum();
            int[] sizes = NamespaceSizes.computeSizes(group);
            for (int rank = 0; rank < sizes.length; rank++) {
                names[namespace] = (namePrefix + namespace).getBytes(US_ASCII);
                trafficWeights[namespace] = zipfWeights[rank] * scale;
                firstKeys[namespace + 1] = firstKeys[namespace] + 2 * sizes[rank];
                namespace++;
            }
        }
    }

    public int getNamespaceCount() {
        return names.length;
    }

    public byte[] getName(int namespace) {
        return names[namespace];
    }

    public String formatName(int namespace) {
        return new String(names[namespace], US_ASCII);
    }

    public double[] getTrafficWeights() {
        return trafficWeights;
    }

    public int getTotalKeyCount() {
        return firstKeys[names.length];
    }

    public int getFirstKey(int namespace) {
        return firstKeys[namespace];
    }

    public int getKeyCount(int namespace) {
        return firstKeys[namespace + 1] - firstKeys[namespace];
    }

    public int findNamespace(int key) {
        int position = Arrays.binarySearch(firstKeys, key);
        return position >= 0 ? position : -position - 2;
    }

    /** Within a namespace, ids have the same order as their keys. */
    public byte[] createId(int namespace, int key) {
        byte[] id = new byte[1 + ID_DIGITS];
        id[0] = ID_PREFIX;
        HexDigits.writeNumber(key - firstKeys[namespace], id, 1, ID_DIGITS);
        return id;
    }

    /** Returns the key of an id, or {@link #NO_KEY} if {@code namespace} has no such id. */
    public int parseId(int namespace, byte[] bytes, int offset, int length) {
        int number = length == 1 + ID_DIGITS && bytes[offset] == ID_PREFIX
                ? HexDigits.parseSixDigits(bytes, offset + 1)
                : HexDigits.INVALID;
        return number >= 0 && number < getKeyCount(namespace) ? firstKeys[namespace] + number : NO_KEY;
    }

    public String formatKey(int key) {
        int namespace = findNamespace(key);
        return formatName(namespace) + "/" + new String(createId(namespace, key), US_ASCII);
    }
}
