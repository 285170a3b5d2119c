package io.relaymem.engine.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.filter.Comparison;
import io.relaymem.api.filter.Condition;
import io.relaymem.api.filter.Operand;
import java.util.Arrays;
import java.util.function.LongPredicate;

/** Tests one metadata condition on the current record of its {@link MetadataValues}. */
final class MetadataPredicate implements LongPredicate {
    private final MetadataValues values;
    private final MetadataValues.Path path;
    private final JsonCursor cursor;
    private final Comparison comparison;

    // The operands of each type. Strings and numbers are sorted.
    private final byte[][] strings;
    private final JsonNumber[] numbers;
    private final byte[][] literals;

    MetadataPredicate(Condition condition, MetadataValues values) {
        this.values = values;
        path = values.addPath(condition.parsePath());
        cursor = values.getCursor();
        comparison = condition.comparison();
        strings = selectOperands(condition, Operand.Type.STRING);
        Arrays.sort(strings, Arrays::compareUnsigned);
        byte[][] numberTexts = selectOperands(condition, Operand.Type.NUMBER);
        numbers = new JsonNumber[numberTexts.length];
        for (int i = 0; i < numbers.length; i++) {
            numbers[i] = JsonNumber.parse(numberTexts[i], 0, numberTexts[i].length);
        }
        Arrays.sort(numbers, JsonNumber::compareValue);
        literals = selectOperands(condition, Operand.Type.LITERAL);
    }

    @Override
    public boolean test(long record) {
        boolean isPresent = values.moveToValue(path);
        return switch (comparison) {
            case EXISTS -> isPresent == (literals[0][0] == 't');
            case EQUAL, IN -> isPresent && equalsAnyOperand();
            case NOT_EQUAL, NOT_IN -> !(isPresent && equalsAnyOperand());
            case CONTAINS -> isPresent && containsOperand();
            case GREATER, AT_LEAST, LESS, AT_MOST -> isPresent && isInRange();
        };
    }

    /** Each recall compiles its filter, and with streams that took longer than a short list. */
    private static byte[][] selectOperands(Condition condition, Operand.Type type) {
        byte[][] texts = new byte[condition.operands().size()][];
        int count = 0;
        for (Operand operand : condition.operands()) {
            if (operand.type() == type) {
                texts[count++] = operand.text().getBytes(UTF_8);
            }
        }
        return count == texts.length ? texts : Arrays.copyOf(texts, count);
    }

    private boolean isInRange() {
        if (cursor.peekByte() == '"') {
            return strings.length > 0
                    && comparison.acceptsOrder(cursor.compareString(cursor.getPosition(), strings[0]));
        }
        return numbers.length > 0
                && cursor.isAtNumber()
                && comparison.acceptsOrder(cursor.peekNumber().compareValue(numbers[0]));
    }

    private boolean containsOperand() {
        if (!cursor.skipByte('[')) {
            return false;
        }
        while (!cursor.skipByte(']')) {
            if (equalsAnyOperand()) {
                return true;
            }
            cursor.skipValue();
            cursor.skipByte(',');
        }
        return false;
    }

    private boolean equalsAnyOperand() {
        if (cursor.peekByte() == '"') {
            return containsString();
        }
        if (cursor.isAtNumber()) {
            return numbers.length > 0
                    && Arrays.binarySearch(numbers, cursor.peekNumber(), JsonNumber::compareValue) >= 0;
        }
        for (byte[] literal : literals) {
            // The first letters of true, false and null differ.
            if (cursor.peekByte() == literal[0]) {
                return true;
            }
        }
        return false;
    }

    private boolean containsString() {
        int low = 0;
        int high = strings.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            int order = cursor.compareString(cursor.getPosition(), strings[middle]);
            if (order == 0) {
                return true;
            } else if (order < 0) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return false;
    }
}
