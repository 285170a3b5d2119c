package io.relaymem.simulator.invariant;

/** A promise of the system was broken. It is an {@link Error}, so no handler in the production code can absorb it. */
public final class InvariantViolation extends AssertionError {
    public InvariantViolation(String invariantName, String detail) {
        super(invariantName + ": " + detail);
    }
}
