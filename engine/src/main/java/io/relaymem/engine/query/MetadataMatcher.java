package io.relaymem.engine.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.filter.FilteringParserDelegate;
import com.fasterxml.jackson.core.filter.JsonPointerBasedFilter;
import com.fasterxml.jackson.core.filter.TokenFilter.Inclusion;
import io.relaymem.api.filter.MetadataCondition;
import io.relaymem.engine.offheap.NativeMemory;
import io.relaymem.engine.store.MemoryRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Tests a record's metadata against conditions. */
final class MetadataMatcher {
    private static final JsonFactory FACTORY = new JsonFactory();

    private record Test(MetadataCondition condition, JsonPointer pointer, byte[] operand) {}

    private final List<Test> tests = new ArrayList<>();

    MetadataMatcher(List<MetadataCondition> conditions) {
        for (MetadataCondition condition : conditions) {
            JsonPointer pointer = JsonPointer.empty();
            for (String key : condition.parsePath()) {
                pointer = pointer.appendProperty(key);
            }
            tests.add(new Test(condition, pointer, condition.operand().getBytes(UTF_8)));
        }
    }

    boolean matchesRecord(long record) {
        byte[] json =
                NativeMemory.readBytes(MemoryRecord.getMetadataAddress(record), MemoryRecord.getMetadataLength(record));
        for (Test test : tests) {
            try (JsonParser parser = new FilteringParserDelegate(
                    FACTORY.createParser(json),
                    new JsonPointerBasedFilter(test.pointer()),
                    Inclusion.ONLY_INCLUDE_ALL,
                    false)) {
                JsonToken token = parser.nextToken();
                if (token == null || !matchesValue(test, token, parser.getText().getBytes(UTF_8))) {
                    return false;
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return true;
    }

    private static boolean matchesValue(Test test, JsonToken token, byte[] text) {
        byte[] operand = test.operand();
        return switch (test.condition().operandType()) {
            case STRING ->
                token == JsonToken.VALUE_STRING
                        && test.condition().comparison().acceptsOrder(Arrays.compareUnsigned(text, operand));
            case NUMBER ->
                token.isNumeric()
                        && test.condition()
                                .comparison()
                                .acceptsOrder(JsonNumber.parse(text, 0, text.length)
                                        .compareValue(JsonNumber.parse(operand, 0, operand.length)));
            case LITERAL -> token != JsonToken.VALUE_STRING && Arrays.equals(text, operand);
        };
    }
}
