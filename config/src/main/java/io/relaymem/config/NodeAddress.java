package io.relaymem.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;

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

    /** Returns the host and the ports in the form in which nodes replicate them. */
    public String encodeAddress() {
        return host + " " + respPort + " " + httpPort + " " + peerPort;
    }
}
