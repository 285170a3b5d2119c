package io.relaymem.client;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.api.parse.Utf8;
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

    static List<byte[]> encodeTags(String... tags) {
        return Stream.of(tags).map(tag -> Utf8.encodeText("tag", tag)).toList();
    }
}
