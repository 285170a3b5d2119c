package io.relaymem.admin.local;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.support.JsonFiles;
import io.relaymem.config.FleetNode;
import java.net.InetSocketAddress;
import java.nio.file.Path;

/**
 * One node's entry in {@code cluster.json}.
 *
 * @param pid the node's most recent process, which may have exited
 */
public record ClusterNode(int id, long pid, String host, int respPort, int httpPort, int peerPort, Path dataDir) {
    @JsonIgnore
    public InetSocketAddress getRespAddress() {
        return new InetSocketAddress(host, respPort);
    }

    @JsonIgnore
    public InetSocketAddress getHttpAddress() {
        return new InetSocketAddress(host, httpPort);
    }

    public String formatRespAddress() {
        return host + ":" + respPort;
    }

    public String formatHttpAddress() {
        return host + ":" + httpPort;
    }

    public ObjectNode toJson() {
        return JsonFiles.toTree(this);
    }

    public FleetNode toFleetNode() {
        return new FleetNode(id, pid, host, respPort, httpPort, peerPort, dataDir);
    }

    public ClusterNode withDataDir(Path newDataDir) {
        return new ClusterNode(id, pid, host, respPort, httpPort, peerPort, newDataDir);
    }

    public ClusterNode withHost(String newHost) {
        return new ClusterNode(id, pid, newHost, respPort, httpPort, peerPort, dataDir);
    }

    public ClusterNode withPid(long newPid) {
        return new ClusterNode(id, newPid, host, respPort, httpPort, peerPort, dataDir);
    }
}
