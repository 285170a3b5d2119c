package io.relaymem.admin.option;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;

/** Checks of command-line values that picocli does not offer. A failure is a usage error. */
public final class OptionChecks {
    private OptionChecks() {}

    /** Rejects the command line unless {@code value} is absent or from {@code minimum} to {@code maximum}. */
    public static void requireRange(
            CommandLine command, String optionName, @Nullable Number value, long minimum, long maximum) {
        if (value != null && (value.longValue() < minimum || value.longValue() > maximum)) {
            throw new ParameterException(
                    command, "%s must be from %d to %d, got %s".formatted(optionName, minimum, maximum, value));
        }
    }

    /** Rejects the command line unless {@code value} is absent or at least {@code minimum}. */
    public static void requireAtLeast(CommandLine command, String optionName, @Nullable Number value, long minimum) {
        if (value != null && value.longValue() < minimum) {
            throw new ParameterException(
                    command, "%s must be at least %d, got %s".formatted(optionName, minimum, value));
        }
    }
}
