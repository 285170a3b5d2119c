package io.relaymem.api.parse;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.relaymem.api.Limits;
import java.io.IOException;
import java.io.StringWriter;

/**
 * Rewrites metadata without white space and with minimal escapes, so that a retry that was serialized differently has
 * the same bytes. Keys keep their order and numbers keep their text.
 */
final class MetadataCompactor {
    private static final JsonFactory FACTORY = new JsonFactory();

    private MetadataCompactor() {}

    /** Consumes the object that starts at the current token of {@code parser}. */
    static byte[] compactObject(JsonParser parser) throws IOException {
        StringWriter output = new StringWriter();
        try (JsonGenerator generator = FACTORY.createGenerator(output)) {
            generator.writeStartObject();
            while (!generator.getOutputContext().inRoot()) {
                JsonToken token = parser.nextToken();
                if (token.isNumeric()) {
                    generator.writeNumber(parser.getText());
                } else {
                    generator.copyCurrentEvent(parser);
                }
                if (generator.getOutputContext().getNestingDepth() > Limits.MAX_METADATA_DEPTH) {
                    throw RequestErrors.createInvalid(
                            "metadata is nested more than " + Limits.MAX_METADATA_DEPTH + " levels deep");
                }
                if (output.getBuffer().length() > Limits.MAX_METADATA_BYTES) {
                    throw RequestErrors.createTooLarge("metadata", Limits.MAX_METADATA_BYTES, "bytes");
                }
            }
        }
        return Utf8.encodeText("metadata", output.toString());
    }
}
