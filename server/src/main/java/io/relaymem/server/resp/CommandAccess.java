package io.relaymem.server.resp;

import io.relaymem.server.security.ClientIdentity;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/** Decides who may send a command other than a data command. A command that is not listed here needs an operator. */
final class CommandAccess {
    /** HELLO checks the token itself, after its AUTH option. */
    private static final Set<String> PUBLIC_COMMANDS = Set.of("AUTH", "HELLO", "QUIT");

    private static final Set<String> ANY_TOKEN_COMMANDS = Set.of(
            "ASKING",
            "CLIENT",
            "CLUSTER",
            "COMMAND",
            "CONFIG",
            "ECHO",
            "INFO",
            ProbeCommands.PROBE,
            ProbeCommands.PROBED_RECALL,
            "MEM.STATUS",
            UsageCommands.USAGE,
            "PING",
            "READONLY",
            "READWRITE",
            "SELECT");

    private CommandAccess() {}

    /** Returns the names of all commands other than the data commands. */
    static Stream<String> streamCommandNames() {
        return Stream.of(PUBLIC_COMMANDS, ANY_TOKEN_COMMANDS, Set.of(UsageCommands.QUOTA, UsageCommands.QUOTAS))
                .flatMap(Set::stream);
    }

    /** Throws {@link RequestException} unless {@code identity} may send the command in {@code arguments}. */
    static void checkCommand(ClientIdentity identity, RespArguments arguments) {
        String name = arguments.getText(0).toUpperCase(Locale.ROOT);
        if (ANY_TOKEN_COMMANDS.contains(name)) {
            identity.checkToken();
        } else if (!PUBLIC_COMMANDS.contains(name)) {
            // Clients match "unknown command" to detect optional features.
            identity.checkOperator("the restricted or unknown command " + arguments.quoteText(0));
        }
    }
}
