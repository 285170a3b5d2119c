package io.relaymem.server.config;

import io.relaymem.config.NodeAddress;
import io.relaymem.config.NodeConfig;
import io.relaymem.consensus.config.Generation;
import io.relaymem.consensus.config.Generations;
import java.util.ArrayList;
import java.util.List;

/** Converts between the addresses in a node's configuration and the replicated {@link Generations}. */
public final class NodeGenerations {
    private NodeGenerations() {}

    public static Generations collectGenerations(List<NodeAddress> nodes) {
        Generations generations = Generations.INITIAL;
        for (NodeAddress node : nodes) {
            generations = generations.merge(node.id(), toGeneration(node));
        }
        return generations;
    }

    /** Returns {@code config} with the addresses of the replaced and the added nodes in {@code generations}. */
    public static NodeConfig applyGenerations(NodeConfig config, Generations generations) {
        List<NodeAddress> latestNodes = new ArrayList<>(config.nodes());
        latestNodes.replaceAll(node -> {
            Generation latest = generations.getGeneration(node.id());
            return latest.supersedes(toGeneration(node)) ? toAddress(node.id(), latest) : node;
        });
        for (int id = config.nodes().size() + 1; generations.replacements().containsKey(id); id++) {
            latestNodes.add(toAddress(id, generations.getGeneration(id)));
        }
        return config.withNodes(latestNodes);
    }

    private static NodeAddress toAddress(int id, Generation generation) {
        String[] fields = generation.address().split(" ", -1);
        return new NodeAddress(
                id,
                fields[0],
                Integer.parseInt(fields[1]),
                Integer.parseInt(fields[2]),
                Integer.parseInt(fields[3]),
                generation.number());
    }

    private static Generation toGeneration(NodeAddress node) {
        return node.generation() == 0 ? Generation.INITIAL : new Generation(node.generation(), node.encodeAddress());
    }
}
