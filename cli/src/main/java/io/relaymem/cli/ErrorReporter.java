package io.relaymem.cli;

import io.relaymem.cli.data.TerminalText;
import java.io.IOException;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns an exception into one line on standard error and an exit status. */
final class ErrorReporter {
    private static final String STACK_TRACE_VARIABLE = "RELAYMEM_STACK_TRACES";

    private ErrorReporter() {}

    static int reportUsageError(ParameterException exception) {
        CommandLine command = exception.getCommandLine();
        String hint = "see `" + command.getCommandSpec().qualifiedName() + " --help`";
        if (exception instanceof UnmatchedArgumentException unmatched
                && !unmatched.getSuggestions().isEmpty()) {
            hint = "did you mean " + String.join(" or ", unmatched.getSuggestions()) + "?";
        } else if (!command.getSubcommands().isEmpty()) {
            hint = "expected one of "
                    + String.join(", ", command.getSubcommands().keySet()) + "; " + hint;
        }
        printError(command, describeException(exception).replaceFirst("^Error: ", "") + " (" + hint + ")");
        return ExitCode.USAGE;
    }

    static int reportFailure(Exception exception, CommandLine command) {
        printError(command, describeException(exception));
        if (System.getenv(STACK_TRACE_VARIABLE) != null) {
            exception.printStackTrace(command.getErr());
        }
        return ExitCode.SOFTWARE;
    }

    /** The message of an I/O exception is often only a path, so its type is needed too. */
    private static String describeException(Exception exception) {
        String message = exception.getMessage();
        return message == null || exception instanceof IOException ? exception.toString() : message;
    }

    private static void printError(CommandLine command, String message) {
        command.getErr().println("relaymem: " + TerminalText.escapeControls(message.replaceAll("\\p{Cntrl}+", " ")));
    }
}
