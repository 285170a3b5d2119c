package io.relaymem.api.filter;

/** An inclusive range of times in milliseconds since the Unix epoch. It is empty if {@code minMs > maxMs}. */
public record TimeRange(long minMs, long maxMs) {
    public static final TimeRange ALL = new TimeRange(Long.MIN_VALUE, Long.MAX_VALUE);
    private static final TimeRange EMPTY = new TimeRange(Long.MAX_VALUE, Long.MIN_VALUE);

    public boolean containsTime(long timeMs) {
        return timeMs >= minMs && timeMs <= maxMs;
    }

    /** Returns the part of this range that satisfies {@code comparison} with {@code operandMs}. */
    public TimeRange restrictTo(Comparison comparison, long operandMs) {
        return switch (comparison) {
            case EQUAL -> intersectWith(operandMs, operandMs);
            case AT_LEAST -> intersectWith(operandMs, Long.MAX_VALUE);
            case AT_MOST -> intersectWith(Long.MIN_VALUE, operandMs);
            case GREATER -> operandMs == Long.MAX_VALUE ? EMPTY : intersectWith(operandMs + 1, Long.MAX_VALUE);
            case LESS -> operandMs == Long.MIN_VALUE ? EMPTY : intersectWith(Long.MIN_VALUE, operandMs - 1);
            default -> throw new IllegalArgumentException("comparison must be a range, got " + comparison);
        };
    }

    private TimeRange intersectWith(long otherMinMs, long otherMaxMs) {
        return new TimeRange(Math.max(minMs, otherMinMs), Math.min(maxMs, otherMaxMs));
    }
}
