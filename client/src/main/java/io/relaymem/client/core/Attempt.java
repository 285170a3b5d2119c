package io.relaymem.client.core;

import org.jspecify.annotations.Nullable;

/**
 * One transmission of a call.
 *
 * @param round the probes that must confirm the result; null if the result needs no confirmation
 * @param namespaceIndex the position of the call's namespace in the probes of {@code round}
 */
record Attempt(Call call, long sentNanos, @Nullable ProbeRound round, int namespaceIndex) implements SentCommand {
    Attempt(Call call, long sentNanos) {
        this(call, sentNanos, null, 0);
    }
}
