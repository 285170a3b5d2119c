package io.relaymem.verification.workload;

/**
 * The load: {@code rate} requests per second (0: as many as the cluster answers), of which a fraction are writes. The
 * recalls of {@code probingClientCount} Java clients come on top. Release 1da26b19 refuses keyword searches.
 */
public record WorkloadOptions(
        int rate, long seed, double writeFraction, int probingClientCount, boolean hasKeywordSearches) {
    private static final int REQUESTS_PER_SECOND_PER_NAMESPACE = 50;
    private static final int MAX_ACTIVE_NAMESPACES = 2048;

    public WorkloadOptions {
        if (rate < 0) {
            throw new IllegalArgumentException("rate must be 0 (unthrottled) or positive, got " + rate);
        }
    }

    public static WorkloadOptions atRate(int rate) {
        return new WorkloadOptions(rate, 1, 0.35, 0, false);
    }

    public static WorkloadOptions unthrottled() {
        return atRate(0);
    }

    public WorkloadOptions withSeed(long newSeed) {
        return new WorkloadOptions(rate, newSeed, writeFraction, probingClientCount, hasKeywordSearches);
    }

    public WorkloadOptions withWriteFraction(double fraction) {
        return new WorkloadOptions(rate, seed, fraction, probingClientCount, hasKeywordSearches);
    }

    public WorkloadOptions withProbingClients(int clientCount) {
        return new WorkloadOptions(rate, seed, writeFraction, clientCount, hasKeywordSearches);
    }

    public WorkloadOptions withKeywordSearches(boolean isEnabled) {
        return new WorkloadOptions(rate, seed, writeFraction, probingClientCount, isEnabled);
    }

    /** Grows with the rate, so that memories in rarely used namespaces expire before they are overwritten. */
    int getActiveNamespaceCount() {
        return rate == 0
                ? MAX_ACTIVE_NAMESPACES
                : Math.clamp(rate / REQUESTS_PER_SECOND_PER_NAMESPACE, 4, MAX_ACTIVE_NAMESPACES);
    }
}
