package io.relaymem.client.core;

/** What the calls to one cluster occupy. Each cluster has its own, so that a failed one cannot exhaust another's. */
final class ClusterQuota {
    final Budget retryBudget = new Budget(0.1, 4096);

    int pendingCount;
}
