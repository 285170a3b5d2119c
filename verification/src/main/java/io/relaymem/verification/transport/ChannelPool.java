package io.relaymem.verification.transport;

import io.relaymem.admin.local.ClusterNode;
import io.relaymem.verification.history.HistoryWriter;
import io.relaymem.verification.history.Protocol;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** One channel for each protocol to each node. Node ids are 1 to the node count. */
public final class ChannelPool implements AutoCloseable {
    public static final List<Protocol> PROTOCOLS =
            List.of(Protocol.HTTP, Protocol.RESP_ORDERED, Protocol.RESP_UNORDERED);

    private final List<HttpChannel> httpChannels = new ArrayList<>();
    private final List<NodeChannel> orderedChannels = new ArrayList<>();
    private final List<NodeChannel> unorderedChannels = new ArrayList<>();
    private final List<NodeChannel> forwardedChannels = new ArrayList<>();

    public ChannelPool(List<ClusterNode> nodes, HistoryWriter history) {
        RespDecoder decoder = new RespDecoder(nodes);
        for (ClusterNode node : nodes) {
            httpChannels.add(new HttpChannel(node, history));
            orderedChannels.add(new RespChannel(node, Protocol.RESP_ORDERED, decoder, history));
            unorderedChannels.add(new RespChannel(node, Protocol.RESP_UNORDERED, decoder, history));
            forwardedChannels.add(new RespChannel(node, Protocol.RESP_FORWARDED, decoder, history));
        }
    }

    public int getNodeCount() {
        return httpChannels.size();
    }

    public HttpChannel getHttpChannel(int nodeId) {
        return httpChannels.get(nodeId - 1);
    }

    public NodeChannel getChannel(int nodeId, Protocol protocol) {
        return switch (protocol) {
            case HTTP -> getHttpChannel(nodeId);
            case RESP_ORDERED -> orderedChannels.get(nodeId - 1);
            case RESP_UNORDERED -> unorderedChannels.get(nodeId - 1);
            case RESP_FORWARDED -> forwardedChannels.get(nodeId - 1);
            case CLIENT, CLIENT_PROBES ->
                throw new IllegalArgumentException("protocol " + protocol + " has no channel to one node");
        };
    }

    public boolean isIdle() {
        return streamChannels().allMatch(channel -> channel.getInFlightCount() == 0);
    }

    private Stream<NodeChannel> streamChannels() {
        return Stream.of(orderedChannels, unorderedChannels, forwardedChannels, httpChannels)
                .flatMap(List::stream);
    }

    @Override
    public void close() {
        streamChannels().forEach(NodeChannel::close);
    }
}
