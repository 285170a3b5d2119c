package io.relaymem.server.resp;

import io.relaymem.api.parse.Field;
import io.relaymem.api.parse.RequestKind;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** The reply to {@code COMMAND}, from which cluster clients learn that the namespace is the routing key. */
final class CommandTable {
    private static final Map<String, Description> DESCRIPTIONS = createDescriptions();

    /** A negative {@code arity} is a minimum; {@code keyIndex} is 0 for a command without a key. */
    private record Description(String name, int arity, String flag, int keyIndex) {}

    private CommandTable() {}

    static int getCommandCount() {
        return DESCRIPTIONS.size();
    }

    /** Describes the commands in {@code names}, or all commands if that is empty. */
    static void writeDescriptions(RespWriter writer, List<String> names) {
        Collection<String> selectedNames = names.isEmpty() ? DESCRIPTIONS.keySet() : names;
        writer.writeArrayHeader(selectedNames.size());
        for (String name : selectedNames) {
            Description description = DESCRIPTIONS.get(name.toLowerCase(Locale.ROOT));
            if (description == null) {
                writer.writeNull();
            } else {
                writeDescription(writer, description);
            }
        }
    }

    private static void writeDescription(RespWriter writer, Description description) {
        writer.writeArrayHeader(10);
        writer.writeStrings(description.name());
        writer.buffer().writeText(":" + description.arity() + "\r\n");
        writer.writeArrayHeader(1);
        writer.writeSimpleString(description.flag());
        writer.writeInteger(description.keyIndex()); // first key
        writer.writeInteger(description.keyIndex()); // last key
        writer.writeInteger(Integer.signum(description.keyIndex())); // step
        writer.writeArrayHeader(0); // ACL categories
        writer.writeArrayHeader(0); // tips
        writer.writeArrayHeader(0); // key specifications
        writer.writeArrayHeader(0); // subcommands
    }

    private static Map<String, Description> createDescriptions() {
        Map<String, Description> descriptions = new TreeMap<>();
        for (RequestKind kind : RequestKind.values()) {
            String name = RespRequestParser.getCommandName(kind).toLowerCase(Locale.ROOT);
            int keyIndex = kind.requiresField(Field.NAMESPACE) ? 1 : 0;
            descriptions.put(
                    name, new Description(name, -1 - keyIndex, kind.isWrite() ? "write" : "readonly", keyIndex));
        }
        CommandAccess.streamCommandNames()
                .map(name -> name.toLowerCase(Locale.ROOT))
                .forEach(name -> descriptions.put(name, new Description(name, -1, "loading", 0)));
        return descriptions;
    }
}
