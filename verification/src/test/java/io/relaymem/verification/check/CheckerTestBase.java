package io.relaymem.verification.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;

/** Each test builds a legal history, requires that it is accepted, and then adds the one reply that breaks a promise. */
abstract class CheckerTestBase {
    final HistoryBuilder history = new HistoryBuilder();

    @TempDir
    Path directory;

    final CheckReport checkHistory() {
        return history.checkHistory(directory.resolve("history.jsonl"));
    }

    final void assertViolationCount(Promise promise, int expectedCount) {
        PromiseResult result = checkHistory().getResult(promise);
        assertThat(result.violationCount()).as(result.toString()).isEqualTo(expectedCount);
        assertThat(result.verdict() == Verdict.VIOLATED).isEqualTo(expectedCount > 0);
    }
}
