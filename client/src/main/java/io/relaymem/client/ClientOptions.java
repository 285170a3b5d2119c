package io.relaymem.client;

import io.relaymem.api.Credentials;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Settings of a client.
 *
 * @param timeout the time allowed for a request, including all retries
 * @param connectionsPerNode the number of TCP connections to each node
 * @param pipelineDepth the maximum number of unanswered requests on one connection
 * @param maxPendingRequests the unfinished requests per cluster beyond which new ones fail with {@code OVERLOADED}
 * @param credentials the token and the TLS settings
 * @param probeUse when the client confirms linearizable recalls itself, in one round trip; needs {@code pipelineDepth > 1}
 * @param zone the client's zone, as the nodes name it; if null, the client measures which nodes are nearest
 */
public record ClientOptions(
        Duration timeout,
        int connectionsPerNode,
        int pipelineDepth,
        int maxPendingRequests,
        Credentials credentials,
        ProbeUse probeUse,
        @Nullable String zone) {
    /** Nodes keep the result of a request id for 10 minutes, so retries must end before then. */
    private static final Duration MAX_TIMEOUT = Duration.ofMinutes(5);

    public static final ClientOptions DEFAULTS =
            new ClientOptions(Duration.ofSeconds(10), 1, 1024, 65_536, Credentials.NONE, ProbeUse.AUTOMATIC, null);

    public ClientOptions {
        if (!timeout.isPositive() || timeout.compareTo(MAX_TIMEOUT) > 0) {
            throw new IllegalArgumentException(
                    "timeout must be positive and at most " + MAX_TIMEOUT + ", got " + timeout);
        }
        requirePositive("connectionsPerNode", connectionsPerNode);
        requirePositive("pipelineDepth", pipelineDepth);
        requirePositive("maxPendingRequests", maxPendingRequests);
        if (zone != null && (zone.isBlank() || !zone.equals(zone.strip()))) {
            throw new IllegalArgumentException(
                    "zone must be a name without surrounding whitespace, got '" + zone + "'");
        }
    }

    private static void requirePositive(String name, int value) {
        if (value < 1) {
            throw new IllegalArgumentException(name + " must be positive, got " + value);
        }
    }

    public ClientOptions withTimeout(Duration timeout) {
        return new ClientOptions(
                timeout, connectionsPerNode, pipelineDepth, maxPendingRequests, credentials, probeUse, zone);
    }

    public ClientOptions withConnections(int connectionsPerNode, int pipelineDepth) {
        return new ClientOptions(
                timeout, connectionsPerNode, pipelineDepth, maxPendingRequests, credentials, probeUse, zone);
    }

    public ClientOptions withMaxPendingRequests(int maxPendingRequests) {
        return new ClientOptions(
                timeout, connectionsPerNode, pipelineDepth, maxPendingRequests, credentials, probeUse, zone);
    }

    public ClientOptions withZone(@Nullable String zone) {
        return new ClientOptions(
                timeout, connectionsPerNode, pipelineDepth, maxPendingRequests, credentials, probeUse, zone);
    }

    /** Selects {@link ProbeUse#AUTOMATIC} or {@link ProbeUse#NEVER}. */
    public ClientOptions withProbes(boolean probes) {
        return withProbes(probes ? ProbeUse.AUTOMATIC : ProbeUse.NEVER);
    }

    public ClientOptions withProbes(ProbeUse probeUse) {
        return new ClientOptions(
                timeout, connectionsPerNode, pipelineDepth, maxPendingRequests, credentials, probeUse, zone);
    }

    public ClientOptions withCredentials(Credentials credentials) {
        return new ClientOptions(
                timeout, connectionsPerNode, pipelineDepth, maxPendingRequests, credentials, probeUse, zone);
    }
}
