package io.relaymem.cli.data;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.client.RelaymemClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code relaymem namespaces}. */
@SuppressWarnings("NullAway.Init")
@Command(name = "namespaces", description = "Lists the namespaces that hold a memory, cluster by cluster.")
public final class NamespacesCommand extends DataCommand {
    @Option(
            names = "--prefix",
            paramLabel = "PREFIX",
            defaultValue = "",
            description = "Lists only the names with this prefix.")
    private String prefix;

    @Option(names = "--json", description = "Prints one JSON object instead of text.")
    private boolean json;

    @Override
    void runCommand(RelaymemClient client) {
        if (json) {
            ObjectNode report = JsonNodeFactory.instance.objectNode();
            client.forEachNamespace(prefix, report.putArray("namespaces")::add);
            printLine(report);
        } else {
            client.forEachNamespace(prefix, this::printLine);
        }
    }
}
