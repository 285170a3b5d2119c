package io.relaymem.cli.output;

import com.google.common.base.Throwables;
import io.relaymem.cli.data.TerminalText;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns an exception into one line on standard error and an exit status. */
public final class ErrorReporter {
    private static final String STACK_TRACE_VARIABLE = "RELAYMEM_STACK_TRACES";

    /** A node's refusal names what the protocol lacks, but not the option that provides it. */
    private static final Map<String, String> HINTS_BY_REFUSAL = Map.of(
            "this port requires TLS", " (give --ca-file, or set RELAYMEM_CA_FILE)",
            "this node requires a token", " (give --token-file, or set RELAYMEM_TOKEN)");

    /** The messages of these exceptions are only a path. */
    private static final Map<Class<?>, String> REASONS_BY_EXCEPTION_TYPE = Map.of(
            NoSuchFileException.class, " (No such file or directory)",
            AccessDeniedException.class, " (Permission denied)",
            FileAlreadyExistsException.class, " (File exists)");

    private ErrorReporter() {}

    public static int reportUsageError(ParameterException exception, String[] arguments) {
        CommandLine command = exception.getCommandLine();
        printError(
                command,
                "%s (%ssee `%s --help`)"
                        .formatted(
                                describeException(exception).replaceFirst("^Error: ", ""),
                                suggestCorrection(exception, List.of(arguments)),
                                command.getCommandSpec().qualifiedName()));
        return ExitCode.USAGE;
    }

    public static int reportFailure(Exception exception, CommandLine command) {
        String message = describeException(exception);
        printError(
                command,
                HINTS_BY_REFUSAL.entrySet().stream()
                        .filter(hint -> message.contains(hint.getKey()))
                        .map(Map.Entry::getValue)
                        .reduce(message, String::concat));
        if (System.getenv(STACK_TRACE_VARIABLE) != null) {
            exception.printStackTrace(command.getErr());
        }
        return ExitCode.SOFTWARE;
    }

    private static String suggestCorrection(ParameterException exception, List<String> arguments) {
        CommandLine command = exception.getCommandLine();
        // All names are listed, because the most similar one may be a command that changes the cluster.
        if (!command.getSubcommands().isEmpty()) {
            return "expected one of "
                    + String.join(
                            ", ",
                            command.getSubcommands().keySet().stream().sorted().toList()) + "; ";
        }
        if (!command.getCommandSpec().positionalParameters().isEmpty()
                && arguments.stream().anyMatch(argument -> argument.matches("(?s)-[^-].*"))) {
            return "put -- before an argument that starts with -; ";
        }
        return exception instanceof UnmatchedArgumentException unmatched
                        && !unmatched.getSuggestions().isEmpty()
                ? "did you mean " + String.join(" or ", unmatched.getSuggestions()) + "? "
                : "";
    }

    private static String describeException(Exception exception) {
        String message = exception.getMessage();
        String description = message == null || exception instanceof IOException ? exception.toString() : message;
        for (Throwable cause : Throwables.getCausalChain(exception)) {
            String reason = REASONS_BY_EXCEPTION_TYPE.get(cause.getClass());
            if (reason != null) {
                description = description.replace(cause.toString(), cause.getMessage() + reason);
            }
        }
        return description;
    }

    private static void printError(CommandLine command, String message) {
        command.getErr().println("relaymem: " + TerminalText.escapeControls(message.replaceAll("\\p{Cntrl}+", " ")));
    }
}
