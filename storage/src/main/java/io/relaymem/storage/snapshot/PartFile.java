package io.relaymem.storage.snapshot;

import io.relaymem.storage.DataDirectory;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * An immutable file with the bytes of one part, padded to a whole page. Each block has its own checksum, so that no
 * unverified byte reaches the state machine or a peer.
 */
record PartFile(PartSummary summary, long fileNumber, int blockBytes, int[] blockChecksums) {
    private static final int MAX_BLOCK_BYTES = 16 << 20;

    static String getFileName(long fileNumber) {
        return DataDirectory.Series.SNAPSHOT_PART.getFileName(fileNumber);
    }

    static PartFile decode(ByteBuffer input) {
        PartSummary summary = PartSummary.decode(input);
        long fileNumber = input.getLong();
        int blockBytes = input.getInt();
        if (blockBytes <= 0
                || blockBytes > MAX_BLOCK_BYTES
                || summary.byteCount() < 0
                || Math.ceilDiv(summary.byteCount(), blockBytes) > input.remaining() / Integer.BYTES) {
            throw new IllegalArgumentException(
                    "invalid part size: byteCount=%d, blockBytes=%d".formatted(summary.byteCount(), blockBytes));
        }
        int[] blockChecksums = new int[(int) Math.ceilDiv(summary.byteCount(), blockBytes)];
        Arrays.setAll(blockChecksums, index -> input.getInt());
        return new PartFile(summary, fileNumber, blockBytes, blockChecksums);
    }

    int getEncodedSize() {
        return PartSummary.ENCODED_BYTES + Long.BYTES + Integer.BYTES * (1 + blockChecksums.length);
    }

    void encode(ByteBuffer output) {
        summary.encode(output);
        output.putLong(fileNumber).putInt(blockBytes);
        Arrays.stream(blockChecksums).forEach(output::putInt);
    }
}
