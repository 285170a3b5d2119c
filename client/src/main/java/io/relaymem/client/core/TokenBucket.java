package io.relaymem.client.core;

/** A token bucket that limits extra attempts to a fraction of the requests, so that they cannot multiply the load. */
final class TokenBucket {
    private final double tokensPerRequest;
    private final double capacity;
    private double tokens;

    TokenBucket(double tokensPerRequest, int capacity) {
        this.tokensPerRequest = tokensPerRequest;
        this.capacity = capacity;
        tokens = capacity;
    }

    void recordRequest() {
        tokens = Math.min(capacity, tokens + tokensPerRequest);
    }

    /** Discards {@code fraction} of the tokens above {@code minReserve}. */
    void decayTokens(double fraction, int minReserve) {
        tokens -= Math.max(0, tokens - minReserve) * Math.min(1, fraction);
    }

    boolean tryAcquireToken() {
        if (tokens < 1) {
            return false;
        }
        tokens--;
        return true;
    }
}
