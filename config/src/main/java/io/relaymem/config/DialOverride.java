package io.relaymem.config;

import com.fasterxml.jackson.annotation.JsonProperty;

/** The address, such as a proxy's, at which this node reaches the peer port of node {@code id}. */
public record DialOverride(
        @JsonProperty(required = true) int id,
        @JsonProperty(required = true) String host,
        @JsonProperty(required = true) int port) {
    public DialOverride {
        ConfigChecks.requireHost("host", host);
        ConfigChecks.requirePort("port", port);
    }
}
