package io.relaymem.consensus.config;

import io.relaymem.api.cluster.ClusterLimits;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;

/**
 * The highest known generation of each node id. Every peer message carries it, and the WAL stores it.
 *
 * @param replacements the generations above {@link Generation#INITIAL}, by node id
 */
public record Generations(Map<Integer, Generation> replacements) {
    /** No machine has been replaced. The encoding is one byte. */
    public static final Generations INITIAL = new Generations(Map.of());

    private static final int ENTRY_HEADER_BYTES = Integer.BYTES + Character.BYTES;

    public Generations {
        replacements = Map.copyOf(replacements);
    }

    public boolean isInitial() {
        return replacements.isEmpty();
    }

    public Generation getGeneration(int nodeId) {
        return replacements.getOrDefault(nodeId, Generation.INITIAL);
    }

    /** Returns this object unless {@code generation} supersedes the known one of {@code nodeId}. */
    public Generations merge(int nodeId, Generation generation) {
        if (!generation.supersedes(getGeneration(nodeId))) {
            return this;
        }
        Map<Integer, Generation> merged = new HashMap<>(replacements);
        merged.put(nodeId, generation);
        return new Generations(merged);
    }

    /** Returns the higher generation of each node id. */
    public Generations merge(Generations other) {
        Generations merged = this;
        for (Map.Entry<Integer, Generation> entry : other.replacements.entrySet()) {
            merged = merged.merge(entry.getKey(), entry.getValue());
        }
        return merged;
    }

    public int getEncodedSize() {
        int byteCount = 1;
        if (!isInitial()) {
            for (Generation generation : replacements.values()) {
                byteCount += ENTRY_HEADER_BYTES + generation.address().length();
            }
        }
        return byteCount;
    }

    /** Writes a bit mask of the replaced node ids, and then their generations in the order of the ids. */
    public void encode(ByteBuffer output) {
        int maskOffset = output.position();
        output.put((byte) 0);
        for (int nodeId = 1; !isInitial() && nodeId <= ClusterLimits.MAX_NODE_COUNT; nodeId++) {
            Generation generation = replacements.get(nodeId);
            if (generation != null) {
                output.put(maskOffset, (byte) (output.get(maskOffset) | (1 << nodeId)));
                output.putInt(generation.number())
                        .putChar((char) generation.address().length());
                output.put(generation.address().getBytes(StandardCharsets.ISO_8859_1));
            }
        }
    }

    public static Generations decode(ByteBuffer input) {
        int mask = input.get();
        Generations generations = INITIAL;
        for (int nodeId = 1; mask != 0 && nodeId <= ClusterLimits.MAX_NODE_COUNT; nodeId++) {
            if ((mask & (1 << nodeId)) != 0) {
                int number = input.getInt();
                byte[] address = new byte[input.getChar()];
                input.get(address);
                generations = generations.merge(
                        nodeId, new Generation(number, new String(address, StandardCharsets.ISO_8859_1)));
            }
        }
        return generations;
    }
}
