package io.relaymem.consensus.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compares the chunked log with a list, under random appends, truncations and compactions. */
class EntryLogTest {
    private record Expected(EntryType type, long epoch, long key, int payloadLength) {}

    @Test
    void matchesListModel() {
        for (int seed = 0; seed < 100; seed++) {
            runRandomOperations(new SplittableRandom(seed));
        }
    }

    @Test
    void restartKeepsOnlyALogThatContainsThePosition() {
        EntryLog log = new EntryLog(Layer.RAFT, new ChunkPool(128, ByteBuffer::allocate));
        for (int count = 0; count < 5; count++) {
            log.append(EntryType.REJOIN, 2, 0, 7, new byte[0]);
        }
        log.restartUnlessContains(new Position(Layer.RAFT, 2, 3));
        assertThat(log.getEnd()).isEqualTo(new Position(Layer.RAFT, 2, 5));
        assertThat(log.findControlEntry(EntryType.REJOIN, 7, 3)).isEqualTo(4);

        log.restartUnlessContains(new Position(Layer.RAFT, 3, 4));
        assertThat(log.getEnd()).isEqualTo(new Position(Layer.RAFT, 3, 4));
        assertThat(log.contains(new Position(Layer.RAFT, 2, 3))).isFalse();
        assertThat(log.findControlEntry(EntryType.REJOIN, 7, 0)).isZero();
    }

    private static void runRandomOperations(SplittableRandom random) {
        EntryLog log = new EntryLog(Layer.LEGACY, new ChunkPool(256, ByteBuffer::allocate));
        List<Expected> model = new ArrayList<>();
        for (int step = 0; step < 200; step++) {
            int index = random.nextInt((int) log.getBase().index(), model.size() + 1);
            switch (random.nextInt(20)) {
                case 0 -> {
                    log.truncateAfter(index);
                    model.subList(index, model.size()).clear();
                }
                case 1 -> log.compactThrough(index);
                default -> {
                    boolean isExpiry = random.nextInt(10) == 0;
                    Expected entry = new Expected(
                            isExpiry ? EntryType.EXPIRE : EntryType.WRITE,
                            step,
                            random.nextInt(9),
                            isExpiry ? 0 : random.nextInt(random.nextInt(1, 400)));
                    log.append(entry.type, entry.epoch, 0, entry.key, new byte[entry.payloadLength]);
                    model.add(entry);
                }
            }
            assertMatches(log, model, random.nextInt(9));
        }
    }

    private static void assertMatches(EntryLog log, List<Expected> model, long namespaceHash) {
        long byteCount = 0;
        long lastWriteIndex = log.getBase().index();
        for (int index = (int) log.getBase().index() + 1; index <= model.size(); index++) {
            Expected expected = model.get(index - 1);
            Entry entry = log.getEntry(index);
            assertThat(new Expected(entry.getType(), entry.getEpoch(), entry.getKey(), entry.getPayloadLength()))
                    .isEqualTo(expected);
            byteCount += EntryFormat.HEADER_BYTES + expected.payloadLength;
            if (expected.type == EntryType.EXPIRE || expected.key == namespaceHash) {
                lastWriteIndex = index;
            }
        }
        assertThat(log.getLastIndex()).isEqualTo(model.size());
        assertThat(log.getByteCount(0, Long.MAX_VALUE)).isEqualTo(byteCount);
        assertThat(log.copyEntries().getByteCount()).isEqualTo(byteCount);
        assertThat(log.findLastWrite(namespaceHash, 0, Long.MAX_VALUE)).isEqualTo(lastWriteIndex);
        EntryFormat.validate(log.copyEntries());
    }
}
