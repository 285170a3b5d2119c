package io.relaymem.peers.cluster;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The directories and loopback addresses of the five nodes, and the CPU count of each. */
public record NodeLayout(Path directory, int basePort, int nodeCpuCount) {
    public static final int NODE_COUNT = 5;
    public static final String HOST = "127.0.0.1";

    private static final int MAX_IO_THREAD_COUNT = 8;

    /** Leaves one CPU of a node to its background threads, as relaymem does. */
    public int countIoThreads() {
        return Math.clamp(nodeCpuCount - 1L, 1, MAX_IO_THREAD_COUNT);
    }

    public Path getDataDirectory(int nodeIndex) {
        return directory.resolve("node" + nodeIndex);
    }

    public InetSocketAddress getClientAddress(int nodeIndex) {
        return new InetSocketAddress(InetAddress.ofLiteral(HOST), basePort + nodeIndex);
    }

    public String formatReplicationAddress(int nodeIndex) {
        return HOST + ":" + (basePort + NODE_COUNT + nodeIndex);
    }

    /** Joins the text of every node with commas. */
    public static String joinNodes(IntFunction<String> formatter) {
        return IntStream.range(0, NODE_COUNT).mapToObj(formatter).collect(Collectors.joining(","));
    }
}
