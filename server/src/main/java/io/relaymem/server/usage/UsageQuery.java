package io.relaymem.server.usage;

import com.google.common.base.Utf8;
import io.relaymem.api.Limits;
import io.relaymem.api.parse.RequestErrors;
import org.jspecify.annotations.Nullable;

/**
 * A request for the largest or the busiest namespaces with {@code prefix}.
 *
 * @param isByRequests whether they are ranked by their requests instead of their bytes
 */
@SuppressWarnings("ArrayRecordComponent") // Queries are never compared.
public record UsageQuery(byte[] prefix, int limit, boolean isByRequests) {
    private static final int DEFAULT_LIMIT = 10;

    /** Validates the fields of a request, of which each may be absent. */
    public static UsageQuery of(byte @Nullable [] prefix, @Nullable Long limit, @Nullable String order) {
        if (limit != null && (limit < 1 || limit > Limits.MAX_RESULT_COUNT)) {
            throw RequestErrors.createMismatch("limit", "from 1 to " + Limits.MAX_RESULT_COUNT, limit);
        }
        if (order != null && !order.equals("bytes") && !order.equals("requests")) {
            throw RequestErrors.createMismatch("by", "'bytes' or 'requests'", RequestErrors.quoteValue(order));
        }
        return new UsageQuery(
                prefix == null ? new byte[0] : checkPrefix(prefix),
                limit == null ? DEFAULT_LIMIT : limit.intValue(),
                "requests".equals(order));
    }

    static byte[] checkPrefix(byte[] prefix) {
        if (prefix.length > Limits.MAX_NAME_BYTES) {
            throw RequestErrors.createTooLarge("prefix", Limits.MAX_NAME_BYTES, "bytes");
        }
        if (!Utf8.isWellFormed(prefix)) {
            throw RequestErrors.createInvalid("prefix must be valid UTF-8");
        }
        return prefix;
    }
}
