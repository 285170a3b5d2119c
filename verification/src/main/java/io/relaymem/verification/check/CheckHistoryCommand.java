package io.relaymem.verification.check;

import io.relaymem.verification.OutputOptions;
import io.relaymem.verification.RunResult;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code check-history} command. */
@Command(name = "check-history", description = "Checks a history that demo, chaos or power-loss recorded.")
public final class CheckHistoryCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "The history file.")
    private @Nullable Path historyFile;

    @Option(
            names = "--allow-no-evidence",
            split = ",",
            paramLabel = "PROMISE",
            description = "Promises that the run did not test, such as P6_MINORITY.")
    private Set<Promise> mayLackEvidence = EnumSet.noneOf(Promise.class);

    @Mixin
    private final OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        CheckReport report = HistoryChecker.checkFile(Objects.requireNonNull(historyFile));
        return output.printResult(RunResult.create(report, null, mayLackEvidence), Map.of());
    }
}
