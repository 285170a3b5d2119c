package io.relaymem.client;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.api.parse.Utf8;
import java.util.Arrays;
import java.util.List;

/** Rejects the arguments whose error would be lost in encoding. The nodes validate everything else. */
final class Arguments {
    private Arguments() {}

    static void requireValid(boolean valid, String message) {
        if (!valid) {
            throw new RequestException(ErrorCode.INVALID_ARGUMENT, message);
        }
    }

    static void requireApplicable(boolean applicable, String option, Enum<?> kind) {
        if (!applicable) {
            throw new RequestException(ErrorCode.INVALID_ARGUMENT, option + " does not apply to " + kind);
        }
    }

    static List<byte[]> encodeTags(String... tags) {
        byte[][] encoded = new byte[tags.length][];
        Arrays.setAll(encoded, index -> Utf8.encodeText("tag", tags[index]));
        return List.of(encoded);
    }
}
