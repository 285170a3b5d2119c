package io.relaymem.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.netty.util.NetUtil;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * One node in a fleet file. Only a fleet of local processes has {@code pid} and {@code dataDir}.
 *
 * @param removed whether the id is no member, and is listed only so that the ids are consecutive
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record FleetNode(
        @JsonProperty(required = true) int id,
        @Nullable Long pid,
        @JsonProperty(required = true) String host,
        @JsonProperty(required = true) int respPort,
        @JsonProperty(required = true) int httpPort,
        @JsonProperty(required = true) int peerPort,
        @Nullable Path dataDir,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean removed) {
    public FleetNode {
        ConfigChecks.requireHost("host", host);
        ConfigChecks.requirePort("resp_port", respPort);
        ConfigChecks.requirePort("http_port", httpPort);
        ConfigChecks.requirePort("peer_port", peerPort);
    }

    public FleetNode(
            int id, @Nullable Long pid, String host, int respPort, int httpPort, int peerPort, @Nullable Path dataDir) {
        this(id, pid, host, respPort, httpPort, peerPort, dataDir, false);
    }

    public FleetNode toRemovedNode() {
        return new FleetNode(id, null, host, respPort, httpPort, peerPort, dataDir, true);
    }

    public static FleetNode fromAddress(NodeAddress node) {
        return new FleetNode(node.id(), null, node.host(), node.respPort(), node.httpPort(), node.peerPort(), null);
    }

    public NodeAddress toAddress() {
        return new NodeAddress(id, host, respPort, httpPort, peerPort);
    }

    public String formatHttpAddress() {
        return NetUtil.toSocketAddressString(host, httpPort);
    }
}
