package io.relaymem.server.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.relaymem.consensus.config.Generation;
import io.relaymem.consensus.config.Generations;
import java.util.List;

/**
 * The host and the listening ports of one node.
 *
 * @param generation 0 for the node's first machine, and otherwise the number that its replacement was given
 */
public record NodeAddress(
        @JsonProperty(required = true) int id,
        @JsonProperty(required = true) String host,
        @JsonProperty(required = true) int respPort,
        @JsonProperty(required = true) int httpPort,
        @JsonProperty(required = true) int peerPort,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int generation) {
    private static final int MAX_GENERATION = 1_000_000;

    @JsonCreator
    public NodeAddress {
        ConfigChecks.requireHost("host", host);
        ConfigChecks.requirePort("resp_port", respPort);
        ConfigChecks.requirePort("http_port", httpPort);
        ConfigChecks.requirePort("peer_port", peerPort);
        ConfigChecks.requireRange("generation", generation, 0, MAX_GENERATION);
    }

    /** Creates the address of a node's first machine. */
    public NodeAddress(int id, String host, int respPort, int httpPort, int peerPort) {
        this(id, host, respPort, httpPort, peerPort, 0);
    }

    public static Generations collectGenerations(List<NodeAddress> nodes) {
        Generations generations = Generations.INITIAL;
        for (NodeAddress node : nodes) {
            generations = generations.merge(node.id, node.toGeneration());
        }
        return generations;
    }

    /** Returns the host and the ports in the form of {@link Generation#address}. */
    public String encodeAddress() {
        return host + " " + respPort + " " + httpPort + " " + peerPort;
    }

    /** Returns the address of this node's latest machine according to {@code generations}. */
    public NodeAddress applyGenerations(Generations generations) {
        Generation latest = generations.getGeneration(id);
        return latest.supersedes(toGeneration()) ? fromGeneration(id, latest) : this;
    }

    static NodeAddress fromGeneration(int id, Generation generation) {
        String[] fields = generation.address().split(" ", -1);
        return new NodeAddress(
                id,
                fields[0],
                Integer.parseInt(fields[1]),
                Integer.parseInt(fields[2]),
                Integer.parseInt(fields[3]),
                generation.number());
    }

    private Generation toGeneration() {
        return generation == 0 ? Generation.INITIAL : new Generation(generation, encodeAddress());
    }
}
