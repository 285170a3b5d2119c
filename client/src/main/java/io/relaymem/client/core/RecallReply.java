package io.relaymem.client.core;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.relaymem.api.probe.ReportHeader;
import io.relaymem.client.core.ClusterLayout.SlotRange;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a recall, as offsets into one byte array. It is reused for every answer, so that decoding allocates
 * nothing: a receiver copies what it keeps.
 */
public final class RecallReply {
    /** The length of a field that is null. */
    public static final int ABSENT = -1;

    /** The byte-string fields of a memory. */
    public enum Field {
        ID,
        TEXT,
        METADATA,
        SCORE,
        VECTOR
    }

    /** The integer fields of a memory. The timestamps are {@link #ABSENT} if null or not requested. */
    public enum IntegerField {
        VERSION,
        CREATED_AT_MS,
        UPDATED_AT_MS,
        EXPIRES_AT_MS
    }

    private static final int FIRST_TAG_COLUMN = 2 * Field.values().length;
    private static final int TAG_COUNT_COLUMN = FIRST_TAG_COLUMN + 1;
    private static final int ROW_WIDTH = TAG_COUNT_COLUMN + 1;
    private static final int INTEGER_ROW_WIDTH = IntegerField.values().length;
    private static final int INITIAL_CAPACITY = 16;
    private static final int SCORE_DECIMAL_COUNT = 7;
    private static final double SCORE_SCALE = 1e7;

    private final OutputBuffer copiedBytes;
    private final List<String> namespaces = new ArrayList<>();
    private byte[] bytes;
    private int[] rows;
    private long[] integerRows;
    private double[] scores;
    private int[] tagRanges;
    private int tagRangeEnd;
    private int memoryCount;
    private long matchCount;
    private long index;
    private @Nullable String cursor;
    private RecallPath path = RecallPath.NONE;
    private @Nullable InetSocketAddress source;
    private @Nullable ReportHeader reportHeader;
    private @Nullable List<SlotRange> servedSlots;
    private long reportedIndex;

    /** The part of {@link #bytes} that holds this answer. */
    private int startOffset;

    private int endOffset;

    /** What a copy subtracts from the offsets of its source. */
    private int offsetShift;

    public RecallReply() {
        this(0, INITIAL_CAPACITY, INITIAL_CAPACITY);
    }

    private RecallReply(int byteCapacity, int rowCapacity, int tagCapacity) {
        copiedBytes = new OutputBuffer(byteCapacity);
        bytes = copiedBytes.getArray();
        rows = new int[rowCapacity * ROW_WIDTH];
        integerRows = new long[rowCapacity * INTEGER_ROW_WIDTH];
        scores = new double[rowCapacity];
        tagRanges = new int[tagCapacity];
    }

    /** Returns the size of a decoded RESP answer. */
    public int getByteCount() {
        return endOffset - startOffset;
    }

    /** Returns a copy of this decoded RESP answer that stays valid, for reading only. */
    public RecallReply createCopy() {
        RecallReply copy = new RecallReply(getByteCount(), memoryCount, tagRangeEnd);
        copy.copyFrom(this);
        return copy;
    }

    /** Starts an answer with no memories at the log index {@code index}. */
    public void reset(long index) {
        this.index = index;
        cursor = null;
        memoryCount = 0;
        tagRangeEnd = 0;
        offsetShift = 0;
        namespaces.clear();
        servedSlots = null;
        copiedBytes.truncate(0);
    }

    /** Appends a memory by copying it, for decoders that do not work on one byte array. */
    public void addMemory(byte[] id, long version, byte[] text, List<byte[]> tags, double score) {
        beginMemory();
        setField(Field.ID, copyBytes(id), id.length);
        setField(Field.TEXT, copyBytes(text), text.length);
        setField(Field.METADATA, 0, ABSENT);
        setField(Field.SCORE, 0, ABSENT);
        setInteger(IntegerField.VERSION, version);
        for (byte[] tag : tags) {
            addTag(copyBytes(tag), tag.length);
        }
        scores[memoryCount - 1] = score;
        bytes = copiedBytes.getArray();
    }

    private int copyBytes(byte[] source) {
        int offset = copiedBytes.getLength();
        copiedBytes.appendBytes(source);
        return offset;
    }

    void wrapBytes(byte[] bytes, long index, @Nullable String cursor) {
        reset(index);
        this.bytes = bytes;
        this.cursor = cursor;
    }

    void setByteRange(int startOffset, int endOffset) {
        this.startOffset = startOffset;
        this.endOffset = endOffset;
    }

    /** Makes this a copy of the decoded result {@code source} that does not refer to the decoder's input. */
    void copyFrom(RecallReply source) {
        reset(source.index);
        copiedBytes.appendBytes(source.bytes, source.startOffset, source.endOffset - source.startOffset);
        bytes = copiedBytes.getArray();
        offsetShift = source.offsetShift + source.startOffset;
        setByteRange(0, source.getByteCount());
        cursor = source.cursor;
        servedSlots = source.servedSlots;
        if (!source.namespaces.isEmpty()) {
            namespaces.addAll(source.namespaces);
        }
        matchCount = source.matchCount;
        setReport(source.reportHeader, source.reportedIndex);
        memoryCount = source.memoryCount;
        reserveRows(memoryCount);
        System.arraycopy(source.rows, 0, rows, 0, memoryCount * ROW_WIDTH);
        System.arraycopy(source.integerRows, 0, integerRows, 0, memoryCount * INTEGER_ROW_WIDTH);
        System.arraycopy(source.scores, 0, scores, 0, memoryCount);
        tagRangeEnd = source.tagRangeEnd;
        if (tagRanges.length < tagRangeEnd) {
            tagRanges = new int[2 * tagRangeEnd];
        }
        System.arraycopy(source.tagRanges, 0, tagRanges, 0, tagRangeEnd);
    }

    void setReport(@Nullable ReportHeader header, long reportedIndex) {
        reportHeader = header;
        this.reportedIndex = reportedIndex;
    }

    boolean hasReport() {
        return reportHeader != null;
    }

    /** Requires {@link #hasReport}. */
    ReportHeader getReportHeader() {
        return Objects.requireNonNull(reportHeader);
    }

    long getReportedIndex() {
        return reportedIndex;
    }

    void setPath(RecallPath path) {
        this.path = path;
    }

    void setSource(InetSocketAddress source) {
        this.source = source;
    }

    /** Returns the address of the node that produced this answer, or null if no {@link ClientCore} delivered it. */
    public @Nullable InetSocketAddress getSource() {
        return source;
    }

    void setServedSlots(List<SlotRange> servedSlots) {
        this.servedSlots = servedSlots;
    }

    /** Returns the slots that an answer across namespaces covers, or null if its node does not state them. */
    public @Nullable List<SlotRange> getServedSlots() {
        return servedSlots;
    }

    public RecallPath getPath() {
        return path;
    }

    private void reserveRows(int rowCount) {
        while (rowCount > scores.length) {
            rows = Arrays.copyOf(rows, rows.length * 2);
            integerRows = Arrays.copyOf(integerRows, integerRows.length * 2);
            scores = Arrays.copyOf(scores, scores.length * 2);
        }
    }

    void beginMemory() {
        reserveRows(memoryCount + 1);
        rows[memoryCount * ROW_WIDTH + FIRST_TAG_COLUMN] = tagRangeEnd;
        rows[memoryCount * ROW_WIDTH + TAG_COUNT_COLUMN] = 0;
        scores[memoryCount++] = Double.NaN;
        setField(Field.VECTOR, 0, ABSENT);
        setInteger(IntegerField.CREATED_AT_MS, ABSENT);
        setInteger(IntegerField.UPDATED_AT_MS, ABSENT);
        setInteger(IntegerField.EXPIRES_AT_MS, ABSENT);
    }

    void setField(Field field, int offset, int length) {
        int cell = (memoryCount - 1) * ROW_WIDTH + 2 * field.ordinal();
        rows[cell] = offset;
        rows[cell + 1] = length;
    }

    void setInteger(IntegerField field, long value) {
        integerRows[(memoryCount - 1) * INTEGER_ROW_WIDTH + field.ordinal()] = value;
    }

    void addTag(int offset, int length) {
        if (tagRangeEnd == tagRanges.length) {
            tagRanges = Arrays.copyOf(tagRanges, tagRanges.length * 2);
        }
        tagRanges[tagRangeEnd++] = offset;
        tagRanges[tagRangeEnd++] = length;
        rows[(memoryCount - 1) * ROW_WIDTH + TAG_COUNT_COLUMN]++;
    }

    void setMatchCount(long matchCount) {
        this.matchCount = matchCount;
    }

    void addNamespace(String name) {
        namespaces.add(name);
    }

    /** Returns the answer to a count. */
    public long getMatchCount() {
        return matchCount;
    }

    /** Returns the answer to a namespace listing, or the namespace of each memory of a recall across namespaces. */
    public List<String> copyNamespaces() {
        return List.copyOf(namespaces);
    }

    public long getIndex() {
        return index;
    }

    public @Nullable String getCursor() {
        return cursor;
    }

    public int getMemoryCount() {
        return memoryCount;
    }

    /** Returns the array to which all offsets refer. */
    public byte[] getBytes() {
        return bytes;
    }

    public int getOffset(int memory, Field field) {
        return rows[memory * ROW_WIDTH + 2 * field.ordinal()] - offsetShift;
    }

    public int getLength(int memory, Field field) {
        return rows[memory * ROW_WIDTH + 2 * field.ordinal() + 1];
    }

    public long getInteger(int memory, IntegerField field) {
        return integerRows[memory * INTEGER_ROW_WIDTH + field.ordinal()];
    }

    public int getTagCount(int memory) {
        return rows[memory * ROW_WIDTH + TAG_COUNT_COLUMN];
    }

    public int getTagOffset(int memory, int tag) {
        return tagRanges[rows[memory * ROW_WIDTH + FIRST_TAG_COLUMN] + 2 * tag] - offsetShift;
    }

    public int getTagLength(int memory, int tag) {
        return tagRanges[rows[memory * ROW_WIDTH + FIRST_TAG_COLUMN] + 2 * tag + 1];
    }

    /** Returns the cosine similarity, or NaN if the recall was not a search. */
    public double getScore(int memory) {
        int length = getLength(memory, Field.SCORE);
        return length == ABSENT ? scores[memory] : parseScore(getOffset(memory, Field.SCORE), length);
    }

    /** Nodes send one digit and seven decimals. A quotient of two exact doubles is rounded as the decimal number is. */
    private double parseScore(int offset, int length) {
        int start = bytes[offset] == '-' ? offset + 1 : offset;
        if (offset + length - start != SCORE_DECIMAL_COUNT + 2 || bytes[start + 1] != '.') {
            return Double.parseDouble(new String(bytes, offset, length, US_ASCII));
        }
        int scaled = bytes[start] - '0';
        for (int i = 0; i < SCORE_DECIMAL_COUNT; i++) {
            scaled = 10 * scaled + bytes[start + 2 + i] - '0';
        }
        return start == offset ? scaled / SCORE_SCALE : -(scaled / SCORE_SCALE);
    }
}
