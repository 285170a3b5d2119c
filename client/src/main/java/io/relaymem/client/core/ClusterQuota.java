package io.relaymem.client.core;

/** What the calls to one cluster occupy. Each cluster has its own, so that a failed one cannot exhaust another's. */
final class ClusterQuota {
    final TokenBucket retryBudget = new TokenBucket(0.1, 4096);

    int pendingCount;
}
