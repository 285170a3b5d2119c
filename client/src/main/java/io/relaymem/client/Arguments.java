package io.relaymem.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import java.util.List;
import java.util.stream.Stream;

/** Rejects the arguments whose error would be lost in encoding. The nodes validate everything else. */
final class Arguments {
    private Arguments() {}

    static void requireValid(boolean valid, String message) {
        if (!valid) {
            throw new RequestException(ErrorCode.INVALID_ARGUMENT, message);
        }
    }

    /** {@link String#getBytes} alone replaces an unpaired surrogate by '?', which would make distinct names equal. */
    static byte[] encodeText(String field, String text) {
        if (text.codePoints().anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE)) {
            throw new RequestException(ErrorCode.INVALID_ARGUMENT, field + " contains an unpaired UTF-16 surrogate");
        }
        return text.getBytes(UTF_8);
    }

    static List<byte[]> encodeTags(String... tags) {
        return Stream.of(tags).map(tag -> encodeText("tag", tag)).toList();
    }
}
