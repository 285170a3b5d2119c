package io.relaymem.verification.check;

/** The outcome of one promise's check. */
public enum Verdict {
    PASSED,
    /** Nothing was violated, but the history lacks the situations that would test the promise. */
    NO_EVIDENCE,
    VIOLATED
}
