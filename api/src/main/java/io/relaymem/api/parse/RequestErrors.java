package io.relaymem.api.parse;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;

/** Creates the errors of request validation. */
public final class RequestErrors {
    private static final int MAX_QUOTED_LENGTH = 64;

    private RequestErrors() {}

    public static RequestException createInvalid(String message) {
        return new RequestException(ErrorCode.INVALID_ARGUMENT, message);
    }

    /** Returns the error for a {@code field} whose value is {@code actual} instead of {@code expected}. */
    public static RequestException createMismatch(String field, String expected, Object actual) {
        return createInvalid(field + " must be " + expected + ", got " + actual);
    }

    public static RequestException createTooLarge(String field, long limit, String unit) {
        return new RequestException(ErrorCode.TOO_LARGE, field + " exceeds the limit of " + limit + " " + unit);
    }

    /** Throws unless {@code clusterVersion} is at least the {@code requiredVersion} of {@code feature}. */
    public static void requireClusterVersion(int clusterVersion, int requiredVersion, String feature) {
        if (clusterVersion < requiredVersion) {
            throw new RequestException(
                    ErrorCode.UPGRADE_REQUIRED,
                    "%s needs cluster version %d, but this cluster has version %d; once all nodes run this release, run `cluster finalize-upgrade`"
                            .formatted(feature, requiredVersion, clusterVersion));
        }
    }

    /** Quotes the start of a client's {@code value} for an error message. */
    public static String quoteValue(String value) {
        if (value.codePointCount(0, value.length()) <= MAX_QUOTED_LENGTH) {
            return "'" + value + "'";
        }
        return "'" + value.substring(0, value.offsetByCodePoints(0, MAX_QUOTED_LENGTH)) + "...'";
    }
}
