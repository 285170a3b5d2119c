package io.relaymem.engine.store;

import io.relaymem.engine.format.Buffers;
import java.nio.ByteBuffer;
import java.util.List;

/** The range of days of each partition's {@link FingerprintArchive}. Its digest covers their fingerprints too. */
record FingerprintDays(List<FingerprintArchive> archives) implements SummarySection {
    @Override
    public byte[] encodeSection() {
        if (archives.stream().allMatch(archive -> archive.getFirstDay() == 0)) {
            return new byte[0];
        }
        ByteBuffer output = Buffers.allocate(archives.size() * 2 * Character.BYTES);
        archives.forEach(archive -> archive.encodeDays(output));
        return Buffers.readArray(output.flip(), output.limit());
    }

    @Override
    public void restoreSection(ByteBuffer input) {
        archives.forEach(archive -> archive.restoreDays(input));
    }

    @Override
    public long getSectionDigest() {
        long sum = 0;
        for (FingerprintArchive archive : archives) {
            sum += archive.getDigest();
        }
        return sum;
    }
}
