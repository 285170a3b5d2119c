package io.relaymem.admin.option;

import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/** The parser settings by which every command takes an argument unchanged or refuses it. */
public final class ArgumentRules {
    private static final char REPLACEMENT_CHARACTER = 0xFFFD;

    private ArgumentRules() {}

    /** Applies the rules to {@code commandLine} and to the subcommands that it already has. */
    public static CommandLine applyRules(CommandLine commandLine) {
        return commandLine
                .setExpandAtFiles(false)
                .setPosixClusteredShortOptionsAllowed(false)
                .setExecutionStrategy(result -> {
                    requireDecodedArguments(result);
                    requireHelpWithoutOperands(result);
                    return new CommandLine.RunLast().execute(result);
                });
    }

    /** The JVM replaces the bytes that it cannot decode, which would make different names equal. */
    private static void requireDecodedArguments(ParseResult result) {
        List<String> arguments = result.originalArgs();
        for (int i = 0; i < arguments.size(); i++) {
            if (arguments.get(i).indexOf(REPLACEMENT_CHARACTER) >= 0) {
                throw new ParameterException(
                        result.asCommandLineList().getLast(),
                        "argument " + (i + 1) + " is not valid UTF-8, or contains the replacement character U+FFFD");
            }
        }
    }

    /** An id or a text that equals the help option must not end in exit status 0 without a write. */
    private static void requireHelpWithoutOperands(ParseResult result) {
        CommandLine command = result.asCommandLineList().getLast();
        if (command.isUsageHelpRequested()
                && !command.getCommandSpec().helpCommand()
                && !command.getParseResult().matchedPositionals().isEmpty()) {
            throw new ParameterException(command, "-h and --help cannot be combined with positional arguments");
        }
    }
}
