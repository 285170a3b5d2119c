package io.relaymem.server.config;

import com.fasterxml.jackson.annotation.JsonProperty;

/** The host and the listening ports of one node. */
public record NodeAddress(
        @JsonProperty(required = true) int id,
        @JsonProperty(required = true) String host,
        @JsonProperty(required = true) int respPort,
        @JsonProperty(required = true) int httpPort,
        @JsonProperty(required = true) int peerPort) {
    public NodeAddress {
        ConfigChecks.requireHost("host", host);
        ConfigChecks.requirePort("resp_port", respPort);
        ConfigChecks.requirePort("http_port", httpPort);
        ConfigChecks.requirePort("peer_port", peerPort);
    }
}
