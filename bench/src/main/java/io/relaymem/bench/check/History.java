package io.relaymem.bench.check;

import io.relaymem.bench.check.HistoryEntry.Lifetime;
import io.relaymem.bench.check.HistoryEntry.Observation;
import io.relaymem.bench.check.HistoryEntry.Row;
import io.relaymem.bench.check.HistoryEntry.Sample;
import io.relaymem.bench.check.HistoryEntry.SupersededRead;
import io.relaymem.bench.check.HistoryEntry.Write;
import java.lang.foreign.Arena;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * The entries of one generator thread, off-heap. An entry is a header (key, revision or row count, flag, type) and two
 * longs; a sample adds its time, and two longs for each row.
 */
final class History {
    private static final int WRITE = 0;
    private static final int SUPERSEDED_READ = 1;
    private static final int SAMPLE = 2;
    private static final int LIFETIME = 3;
    private static final int OBSERVATION = 4;
    private static final int TYPE_MASK = 7;
    private static final int FLAG = 8;
    private static final int NUMBER_SHIFT = 4;
    private static final int ENTRY_LENGTH = 3;
    private static final int SAMPLE_LENGTH = ENTRY_LENGTH + 1;
    private static final int ROW_LENGTH = 2;

    private final LongLog log;

    History(Arena arena) {
        log = new LongLog(arena);
    }

    void appendWrite(Write write) {
        appendEntry(
                packHeader(write.key(), write.revision(), write.present()) | WRITE,
                write.index(),
                write.acknowledgedNanos());
    }

    void appendRead(SupersededRead read) {
        appendEntry(
                packHeader(read.key(), read.revision(), read.present()) | SUPERSEDED_READ,
                read.version(),
                read.sentNanos());
    }

    void appendLifetime(Lifetime lifetime) {
        appendEntry(
                packHeader(lifetime.key(), lifetime.revision(), false) | LIFETIME,
                lifetime.earliestEndNanos(),
                lifetime.latestEndNanos());
    }

    void appendObservation(Observation observation) {
        appendEntry(
                packHeader(observation.key(), observation.revision(), observation.present()) | OBSERVATION,
                observation.index(),
                observation.nanos());
    }

    void appendSample(Sample sample) {
        appendEntry(
                packHeader(sample.key(), sample.rows().size(), sample.search()) | SAMPLE,
                sample.argument(),
                sample.index());
        log.appendValue(sample.answeredNanos());
        for (Row row : sample.rows()) {
            log.appendValue(packHeader(row.key(), row.revision(), false));
            log.appendValue(Double.doubleToRawLongBits(row.score()));
        }
    }

    private void appendEntry(long header, long first, long second) {
        log.appendValue(header);
        log.appendValue(first);
        log.appendValue(second);
    }

    private static long packHeader(int key, int number, boolean flag) {
        return ((long) key << Integer.SIZE) | ((long) number << NUMBER_SHIFT) | (flag ? FLAG : 0);
    }

    private static int unpackKey(long header) {
        return (int) (header >> Integer.SIZE);
    }

    private static int unpackNumber(long header) {
        return (int) header >> NUMBER_SHIFT;
    }

    /** Calls {@code visitor} with each entry and its offset. */
    void visitEntries(ObjIntConsumer<HistoryEntry> visitor) {
        int offset = 0;
        while (offset < log.getLength()) {
            HistoryEntry entry = readEntry(offset);
            visitor.accept(entry, offset);
            offset += entry instanceof Sample sample
                    ? SAMPLE_LENGTH + ROW_LENGTH * sample.rows().size()
                    : ENTRY_LENGTH;
        }
    }

    HistoryEntry readEntry(int offset) {
        long header = log.getValue(offset);
        long first = log.getValue(offset + 1);
        long second = log.getValue(offset + 2);
        boolean flag = (header & FLAG) != 0;
        return switch ((int) header & TYPE_MASK) {
            case WRITE -> new Write(unpackKey(header), unpackNumber(header), flag, first, second);
            case SUPERSEDED_READ -> new SupersededRead(unpackKey(header), unpackNumber(header), flag, first, second);
            case LIFETIME -> new Lifetime(unpackKey(header), unpackNumber(header), first, second);
            case OBSERVATION -> new Observation(unpackKey(header), unpackNumber(header), flag, first, second);
            default ->
                new Sample(
                        unpackKey(header),
                        flag,
                        first,
                        second,
                        log.getValue(offset + ENTRY_LENGTH),
                        IntStream.range(0, unpackNumber(header))
                                .mapToObj(row -> readRow(offset + SAMPLE_LENGTH + ROW_LENGTH * row))
                                .toList());
        };
    }

    private Row readRow(int offset) {
        long header = log.getValue(offset);
        return new Row(unpackKey(header), unpackNumber(header), Double.longBitsToDouble(log.getValue(offset + 1)));
    }
}
