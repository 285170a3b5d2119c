package io.relaymem.server.warmup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Varied field values, because the compiler optimizes for the branches and loop counts that it has seen. */
final class WarmupData {
    private static final int MEMORY_COUNT = 512;
    private static final int VECTOR_COUNT = 509;
    private static final int TAG_COUNT = 7;
    private static final int MAX_WORD_COUNT = 61;

    private final List<String> binaryVectors;

    WarmupData(int dimension) {
        SplittableRandom random = new SplittableRandom(0);
        binaryVectors = Stream.generate(() -> drawBinaryVector(dimension, random))
                .limit(VECTOR_COUNT)
                .toList();
    }

    static String formatMemoryId(int round) {
        return "memory" + round % MEMORY_COUNT;
    }

    static String formatTag(int round) {
        return "tag" + round % TAG_COUNT;
    }

    static String formatText(int round) {
        return "text ".repeat(1 + round % MAX_WORD_COUNT);
    }

    /** Returns a vector in the encoding of RESP, with one character for each byte. */
    String getBinaryVector(int round) {
        return binaryVectors.get(round % VECTOR_COUNT);
    }

    private static String drawBinaryVector(int dimension, SplittableRandom random) {
        ByteBuffer vector = ByteBuffer.allocate(dimension * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        while (vector.hasRemaining()) {
            vector.putFloat(random.nextFloat() - 0.5f);
        }
        return new String(vector.array(), ISO_8859_1);
    }
}
