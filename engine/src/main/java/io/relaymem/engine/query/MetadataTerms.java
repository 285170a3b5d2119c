package io.relaymem.engine.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hasher64;
import io.relaymem.api.filter.Operand;
import io.relaymem.engine.store.Postings;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/**
 * The terms of one metadata path: its scalar value, or the scalar elements of its array. A value has the same term as every
 * operand that it equals.
 */
final class MetadataTerms implements Postings.TermReader {
    private final MetadataValues values = new MetadataValues();
    private final MetadataValues.Path path;
    private final HashStream64 hash;

    MetadataTerms(List<String> keys, Hasher64 hasher) {
        path = values.addPath(keys);
        hash = hasher.hashStream();
    }

    static long hashOperand(Operand operand, Hasher64 hasher) {
        byte[] text = operand.text().getBytes(UTF_8);
        HashStream64 hash = hasher.hashStream();
        switch (operand.type()) {
            case STRING -> hash.putByte((byte) '"').putBytes(text);
            case NUMBER -> JsonNumber.parse(text, 0, text.length).hashValue(hash);
            case LITERAL -> hash.putByte(text[0]);
        }
        return hash.getAsLong();
    }

    @Override
    public void collectTerms(long record, LongArrayList terms) {
        JsonCursor cursor = values.getCursor();
        values.setRecord(record);
        if (values.moveToValue(path)) {
            if (cursor.skipByte('[')) {
                for (; !cursor.skipByte(']'); cursor.skipByte(',')) {
                    addScalar(cursor, terms);
                    cursor.skipValue();
                }
            } else {
                addScalar(cursor, terms);
            }
        }
        cursor.releaseLargeBuffer();
    }

    private void addScalar(JsonCursor cursor, LongArrayList terms) {
        byte firstByte = cursor.peekByte();
        if (firstByte == '{' || firstByte == '[') {
            return;
        }
        hash.reset();
        if (firstByte == '"') {
            cursor.hashString(hash.putByte(firstByte));
        } else if (cursor.isAtNumber()) {
            cursor.peekNumber().hashValue(hash);
        } else {
            hash.putByte(firstByte);
        }
        terms.add(hash.getAsLong());
    }
}
