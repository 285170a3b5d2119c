package io.relaymem.api.parse;

import io.relaymem.api.Limits;
import io.relaymem.api.RequestException;
import io.relaymem.api.filter.Comparison;
import java.time.Duration;
import java.util.stream.LongStream;

/**
 * Refuses the times and durations of a request that are evidently not in milliseconds. As milliseconds, they would
 * select, store or expire the wrong memories. See journal/time-units.md.
 */
public final class TimeChecks {
    static final String TIME_UNIT = "milliseconds since the Unix epoch";

    // In seconds, these are the years 1973 and 2286. In milliseconds, they are 2 January and 26 April 1970.
    private static final long MIN_TIME_IN_SECONDS = 100_000_000L;
    private static final long MAX_TIME_IN_SECONDS = 9_999_999_999L;

    /** Includes every date as yyyyMMdd, and ends where the seconds begin. */
    private static final long MIN_EIGHT_DIGIT_NUMBER = 10_000_000L;

    // The years by which yyyy, yyyyMM, yyyyMMddHHmm and yyyyMMddHHmmss are recognized, with the divisor of each form.
    private static final int MIN_YEAR = 2010;
    private static final int MAX_YEAR = 2099;
    private static final long[] YEAR_DIVISORS = {1, 100, 100_000_000L, 10_000_000_000L};

    /** The year 1973 in nanoseconds, and 5138 in microseconds. */
    private static final long MIN_TIME_IN_NANOSECONDS = 100_000_000_000_000_000L;

    /** What programs give for an open end of a range: the limits of a JavaScript date, a double and a long. */
    private static final long[] OPEN_BOUNDS = {8_640_000_000_000_000L, 1L << 53, Long.MAX_VALUE};

    /** A time to live this close to the present time, over 50 years, is an expiry time in the wrong field. */
    private static final long EXPIRY_TIME_DISTANCE_MS = Duration.ofDays(365).toMillis();

    private TimeChecks() {}

    /** Checks a time that a write stores. */
    public static long checkStoredTime(String field, long timeMs, long minTimeMs) {
        if (timeMs < minTimeMs || timeMs > Limits.MAX_TIME_MS) {
            String expected = "from " + minTimeMs + " to " + Limits.MAX_TIME_MS + " " + TIME_UNIT;
            throw RequestErrors.createMismatch(field, expected, describeTime(timeMs));
        }
        if (hasOtherUnit(timeMs)) {
            throw createUnitError(field, timeMs);
        }
        return timeMs;
    }

    /** Checks a filter's operand. Clients send each bound in its inclusive form, so that form decides. */
    static void checkOperand(String field, Comparison comparison, long timeMs) {
        long inclusiveMs = switch (comparison) {
            case GREATER -> timeMs + 1;
            case LESS -> timeMs - 1;
            default -> timeMs;
        };
        if (hasOtherUnit(inclusiveMs)) {
            throw createUnitError(field, timeMs);
        }
    }

    static long checkTtl(long ttlMs) {
        if (ttlMs < 1 || ttlMs > Limits.MAX_TTL_MS) {
            throw RequestErrors.createMismatch("ttl_ms", "from 1 to " + Limits.MAX_TTL_MS + " milliseconds", ttlMs);
        }
        if (ttlMs > Limits.MIN_EXPIRY_TIME_MS
                && Math.abs(ttlMs - System.currentTimeMillis()) < EXPIRY_TIME_DISTANCE_MS) {
            throw RequestErrors.createMismatch(
                    "ttl_ms",
                    "a duration in milliseconds",
                    ttlMs + ", which looks like a time since the Unix epoch; give that as expires_at_ms");
        }
        return ttlMs;
    }

    /** A negative time results if a program subtracts a duration of a finer unit from the present time. */
    private static boolean hasOtherUnit(long timeMs) {
        long magnitude = getMagnitude(timeMs);
        return isCalendarDate(timeMs)
                || (magnitude >= MIN_TIME_IN_SECONDS && magnitude <= MAX_TIME_IN_SECONDS)
                || (magnitude > Limits.MAX_TIME_MS + 1
                        && LongStream.of(OPEN_BOUNDS).noneMatch(bound -> Math.abs(magnitude - bound) <= 2));
    }

    private static boolean isCalendarDate(long number) {
        for (long divisor : YEAR_DIVISORS) {
            if (number >= MIN_YEAR * divisor && number < (MAX_YEAR + 1) * divisor) {
                return true;
            }
        }
        return number >= MIN_EIGHT_DIGIT_NUMBER && number < MIN_TIME_IN_SECONDS;
    }

    private static long getMagnitude(long timeMs) {
        return timeMs == Long.MIN_VALUE ? Long.MAX_VALUE : Math.abs(timeMs);
    }

    private static RequestException createUnitError(String field, long timeMs) {
        return RequestErrors.createMismatch(field, "in " + TIME_UNIT, describeTime(timeMs));
    }

    private static String describeTime(long timeMs) {
        if (!hasOtherUnit(timeMs)) {
            return Long.toString(timeMs);
        }
        if (isCalendarDate(timeMs)) {
            return timeMs + ", which looks like the digits of a date";
        }
        long magnitude = getMagnitude(timeMs);
        String finerUnit = magnitude < MIN_TIME_IN_NANOSECONDS ? "microseconds" : "nanoseconds";
        return timeMs + ", which looks like " + (magnitude <= MAX_TIME_IN_SECONDS ? "seconds" : finerUnit);
    }
}
