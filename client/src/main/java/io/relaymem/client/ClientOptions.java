package io.relaymem.client;

import io.relaymem.api.Credentials;
import java.time.Duration;

/**
 * Settings of a client.
 *
 * @param timeout the time allowed for a request, including all retries
 * @param connectionsPerNode the number of TCP connections to each node
 * @param pipelineDepth the maximum number of unanswered requests on one connection
 * @param maxPendingRequests the unfinished requests per cluster beyond which new ones fail with {@code OVERLOADED}
 * @param credentials the token and the TLS settings
 * @param probes whether the client confirms linearizable recalls itself, in one round trip; needs {@code pipelineDepth > 1}
 */
public record ClientOptions(
        Duration timeout,
        int connectionsPerNode,
        int pipelineDepth,
        int maxPendingRequests,
        Credentials credentials,
        boolean probes) {
    /** Nodes keep the result of a request id for 10 minutes, so retries must end before then. */
    private static final Duration MAX_TIMEOUT = Duration.ofMinutes(5);

    public static final ClientOptions DEFAULTS =
            new ClientOptions(Duration.ofSeconds(10), 1, 1024, 65_536, Credentials.NONE);

    public ClientOptions {
        if (!timeout.isPositive() || timeout.compareTo(MAX_TIMEOUT) > 0) {
            throw new IllegalArgumentException(
                    "timeout must be positive and at most " + MAX_TIMEOUT + ", got " + timeout);
        }
        requirePositive("connectionsPerNode", connectionsPerNode);
        requirePositive("pipelineDepth", pipelineDepth);
        requirePositive("maxPendingRequests", maxPendingRequests);
    }

    /** Creates options with probes on. */
    public ClientOptions(
            Duration timeout,
            int connectionsPerNode,
            int pipelineDepth,
            int maxPendingRequests,
            Credentials credentials) {
        this(timeout, connectionsPerNode, pipelineDepth, maxPendingRequests, credentials, /* probes= */ true);
    }

    private static void requirePositive(String name, int value) {
        if (value < 1) {
            throw new IllegalArgumentException(name + " must be positive, got " + value);
        }
    }

    public ClientOptions withTimeout(Duration timeout) {
        return new ClientOptions(timeout, connectionsPerNode, pipelineDepth, maxPendingRequests, credentials, probes);
    }

    public ClientOptions withConnections(int connectionsPerNode, int pipelineDepth) {
        return new ClientOptions(timeout, connectionsPerNode, pipelineDepth, maxPendingRequests, credentials, probes);
    }

    public ClientOptions withMaxPendingRequests(int maxPendingRequests) {
        return new ClientOptions(timeout, connectionsPerNode, pipelineDepth, maxPendingRequests, credentials, probes);
    }

    public ClientOptions withProbes(boolean probes) {
        return new ClientOptions(timeout, connectionsPerNode, pipelineDepth, maxPendingRequests, credentials, probes);
    }

    public ClientOptions withCredentials(Credentials credentials) {
        return new ClientOptions(timeout, connectionsPerNode, pipelineDepth, maxPendingRequests, credentials, probes);
    }
}
