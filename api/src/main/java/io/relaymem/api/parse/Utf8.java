package io.relaymem.api.parse;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/** Strict UTF-8 conversions. Those of {@link String} silently replace invalid input. */
public final class Utf8 {
    private Utf8() {}

    static void validateBytes(String field, byte[] bytes) {
        int combinedBits = 0;
        for (byte value : bytes) {
            combinedBits |= value;
        }
        boolean isAscii = combinedBits >= 0;
        if (!isAscii) {
            decodeBytes(field, bytes);
        }
    }

    static CharBuffer decodeBytes(String field, byte[] bytes) {
        ByteBuffer input = ByteBuffer.wrap(bytes);
        try {
            return StandardCharsets.UTF_8.newDecoder().decode(input);
        } catch (CharacterCodingException e) {
            throw RequestErrors.createInvalid(field + " is not valid UTF-8 at byte " + input.position());
        }
    }

    public static byte[] encodeText(String field, String text) {
        int index = 0;
        while (index < text.length()) {
            int codePoint = text.codePointAt(index);
            if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
                throw RequestErrors.createInvalid(
                        "%s is not valid UTF-8: it contains the lone surrogate U+%X".formatted(field, codePoint));
            }
            index += Character.charCount(codePoint);
        }
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
