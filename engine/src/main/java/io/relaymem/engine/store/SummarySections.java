package io.relaymem.engine.store;

import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.format.StableHash;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;

/** The {@link SummarySection}s of one state. Each is encoded as its id, its 32-bit length, and its bytes. */
public final class SummarySections {
    private final Map<Integer, SummarySection> sections = new TreeMap<>();

    void addSection(SummarySection.Id id, SummarySection section) {
        sections.put(id.ordinal(), section);
    }

    public byte[] encode() {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        sections.forEach((id, section) -> {
            byte[] bytes = section.encodeSection();
            if (bytes.length == 0) {
                return;
            }
            output.write(id);
            output.writeBytes(
                    Buffers.allocate(Integer.BYTES).putInt(bytes.length).array());
            output.writeBytes(bytes);
        });
        return output.toByteArray();
    }

    public void restore(byte[] encoded) {
        for (ByteBuffer input = Buffers.wrap(encoded); input.hasRemaining(); ) {
            int id = input.get();
            SummarySection section = sections.get(id);
            if (section == null) {
                throw new IllegalArgumentException("the snapshot summary has a section with the unknown id " + id);
            }
            section.restoreSection(Buffers.wrap(Buffers.readArray(input, input.getInt())));
        }
    }

    /** Returns 0 while all sections are in their initial state. */
    long computeDigest() {
        long sum = 0;
        for (Map.Entry<Integer, SummarySection> entry : sections.entrySet()) {
            long digest = entry.getValue().getSectionDigest();
            sum += digest == 0 ? 0 : StableHash.HASHER.hashLongLongToLong(entry.getKey(), digest);
        }
        return sum;
    }
}
