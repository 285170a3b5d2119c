package io.relaymem.testrunner;

import java.util.List;

/**
 * The outcome of one unit of work: a test method, one invocation of a parameterized one, a class, or the linters.
 *
 * @param failures the stack traces of the failures, each after its test's name; empty if there was none
 */
record UnitResult(
        String name, long elapsedMillis, long passedCount, long failedCount, long skippedCount, String failures) {
    /** Returns the result of a unit that is not a JUnit test. */
    static UnitResult fromExitStatus(String name, long elapsedMillis, int exitStatus) {
        return exitStatus == 0
                ? new UnitResult(name, elapsedMillis, 1, 0, 0, "")
                : new UnitResult(name, elapsedMillis, 0, 1, 0, "exit status " + exitStatus);
    }

    static UnitResult parseText(String text) {
        List<String> fields = List.of(text.split("\t", 6));
        return new UnitResult(
                fields.get(0),
                Long.parseLong(fields.get(1)),
                Long.parseLong(fields.get(2)),
                Long.parseLong(fields.get(3)),
                Long.parseLong(fields.get(4)),
                fields.get(5));
    }

    String formatText() {
        return "%s\t%d\t%d\t%d\t%d\t%s"
                .formatted(name, elapsedMillis, passedCount, failedCount, skippedCount, failures);
    }

    /** Returns the part of the name before the method. */
    String getClassName() {
        return name.split("#", 2)[0];
    }
}
