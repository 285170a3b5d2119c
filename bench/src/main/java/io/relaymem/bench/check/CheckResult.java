package io.relaymem.bench.check;

import java.util.List;
import java.util.stream.Stream;

/**
 * The result of all answer checks since the data was loaded.
 *
 * @param exactCount the answers to lists and searches that were compared with the reference
 * @param readBackCount the ids, present or absent, that were read after the load had ended
 */
public record CheckResult(
        long answerCount,
        long listAndSearchCount,
        long exactCount,
        long readBackCount,
        long wrongCount,
        List<String> wrongExamples) {
    /** Returns this result with {@code addedCount} further answers, of which {@code violations} were wrong. */
    public CheckResult addAnswers(long addedCount, Violations violations) {
        return new CheckResult(
                answerCount + addedCount,
                listAndSearchCount,
                exactCount,
                readBackCount,
                wrongCount + violations.getCount(),
                Stream.concat(wrongExamples.stream(), violations.getExamples().stream())
                        .toList());
    }
}
