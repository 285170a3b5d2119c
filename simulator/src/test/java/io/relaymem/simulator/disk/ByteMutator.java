package io.relaymem.simulator.disk;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Damages a byte string in the ways that find parser faults: extreme integers, moved ranges and changed lengths. */
final class ByteMutator {
    private static final int[] EXTREME_INTEGERS = {0, 1, -1, 0xffff, 1 << 24, Integer.MAX_VALUE, Integer.MIN_VALUE};
    private static final int MAX_RANGE_BYTES = 200;

    private ByteMutator() {}

    /** Returns a copy of {@code input} with one to three changes, which differs from it. */
    static byte[] mutateBytes(byte[] input, RandomGenerator random) {
        byte[] output = input.clone();
        for (int count = random.nextInt(1, 4); count > 0 || Arrays.equals(output, input); count--) {
            output = applyChange(output, random);
        }
        return output;
    }

    private static byte[] applyChange(byte[] bytes, RandomGenerator random) {
        if (bytes.length <= Integer.BYTES || random.nextInt(8) == 0) {
            return Arrays.copyOf(bytes, random.nextInt(bytes.length + MAX_RANGE_BYTES));
        }
        int offset = random.nextInt(bytes.length - Integer.BYTES);
        int length = random.nextInt(Math.min(MAX_RANGE_BYTES, bytes.length - offset));
        switch (random.nextInt(4)) {
            case 0 -> bytes[offset] = (byte) random.nextInt();
            case 1 ->
                ByteBuffer.wrap(bytes)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .putInt(offset, EXTREME_INTEGERS[random.nextInt(EXTREME_INTEGERS.length)]);
            case 2 -> Arrays.fill(bytes, offset, offset + length, (byte) 0);
            default -> System.arraycopy(bytes, random.nextInt(bytes.length - length), bytes, offset, length);
        }
        return bytes;
    }
}
