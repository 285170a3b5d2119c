package io.relaymem.client.core;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The distinct namespaces of the next probe, in an open-addressing table that is reused for every probe. */
final class ProbeNamespaces {
    /** The argument limit of {@code MEM.PROBE}. */
    private static final int CAPACITY = 1024;

    private static final int SLOT_COUNT = 2 * CAPACITY;

    private final List<byte[]> names = new ArrayList<>();

    /** An index into {@link #names} plus 1, or 0 for an empty slot. */
    private final short[] entriesBySlot = new short[SLOT_COUNT];

    private final short[] slotsByIndex = new short[CAPACITY];

    /** Returns the index of {@code name} in {@link #getNames}. Requires that the table is not full. */
    int addName(byte[] name, long hash) {
        int slot = (int) hash & (SLOT_COUNT - 1);
        for (; entriesBySlot[slot] != 0; slot = (slot + 1) & (SLOT_COUNT - 1)) {
            if (Arrays.equals(names.get(entriesBySlot[slot] - 1), name)) {
                return entriesBySlot[slot] - 1;
            }
        }
        slotsByIndex[names.size()] = (short) slot;
        names.add(name);
        entriesBySlot[slot] = (short) names.size();
        return names.size() - 1;
    }

    List<byte[]> getNames() {
        return names;
    }

    boolean isFull() {
        return names.size() == CAPACITY;
    }

    void clear() {
        for (int i = 0; i < names.size(); i++) {
            entriesBySlot[slotsByIndex[i]] = 0;
        }
        names.clear();
    }
}
