package io.relaymem.cli.data;

import io.relaymem.admin.option.ConnectionOptions;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.RelaymemClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that reads or writes memories through the Java client. */
@SuppressWarnings("NullAway.Init")
@Command(sortOptions = false, abbreviateSynopsis = true)
abstract class DataCommand implements Callable<Void> {
    @Spec
    CommandSpec command;

    @Mixin
    private ConnectionOptions connection;

    @Override
    public final @Nullable Void call() throws IOException {
        String[] addresses = connection.listAddresses();
        try (RelaymemClient client = RelaymemClient.connect(
                ClientOptions.DEFAULTS.withCredentials(connection.readCredentials()), addresses)) {
            runCommand(client);
        }
        return null;
    }

    abstract void runCommand(RelaymemClient client) throws IOException;

    /** Prints one line of text or JSON, and fails if standard output is closed or full. */
    final void printLine(Object line) {
        PrintWriter output = command.commandLine().getOut();
        output.println(TerminalText.escapeControls(line.toString()));
        if (output.checkError()) {
            throw new IllegalStateException("cannot write to standard output");
        }
    }
}
