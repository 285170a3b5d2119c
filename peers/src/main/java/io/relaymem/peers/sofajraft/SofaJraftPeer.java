package io.relaymem.peers.sofajraft;

import io.netty.channel.EventLoop;
import io.relaymem.bench.workload.Workload;
import io.relaymem.peers.cluster.NodeLayout;
import io.relaymem.peers.cluster.Peer;
import io.relaymem.peers.driver.BatchConnection;
import io.relaymem.peers.driver.Call;
import io.relaymem.peers.resp.RespConnection;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Five JVMs that each run a {@link MapNode}. */
public final class SofaJraftPeer implements Peer {
    private static final List<String> JVM_OPTIONS = List.of(
            "-XX:+UseParallelGC",
            "-Xms1g",
            "-Xmx2g",
            "-XX:+AlwaysPreTouch",
            "-XX:+PerfDisableSharedMem",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Dio.netty.leakDetection.level=disabled",
            // RocksDB unpacks its native library there, and a killed node would not delete it.
            "-Djava.io.tmpdir=.",
            // With the default limits of 32 and 64 KiB, the RPC library refuses pipelined appends.
            "-Dbolt.netty.buffer.low.watermark=" + (32 << 20),
            "-Dbolt.netty.buffer.high.watermark=" + (64 << 20));

    @Override
    public String getName() {
        return "SOFAJRaft 1.4.1";
    }

    @Override
    public String describeMissingGuarantees() {
        return "recall by tag or vector, deduplication of retries, snapshots and log compaction";
    }

    @Override
    public boolean supportsSearch() {
        return false;
    }

    @Override
    public boolean hasConsensus() {
        return true;
    }

    @Override
    public List<String> prepareCommand(NodeLayout layout, int nodeIndex) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JVM_OPTIONS);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), MapNode.class.getName()));
        command.addAll(List.of(
                layout.directory().toString(),
                Integer.toString(layout.basePort()),
                Integer.toString(layout.nodeCpuCount()),
                Integer.toString(nodeIndex)));
        return command;
    }

    @Override
    public boolean isLeader(NodeLayout layout, int nodeIndex) {
        return Files.exists(MapNode.getLeaderFile(layout, nodeIndex));
    }

    @Override
    public BatchConnection openConnection(EventLoop loop, InetSocketAddress address, Workload workload) {
        return new RespConnection(loop, address) {
            @Override
            public CompletableFuture<?> sendWrites(List<Call> calls) {
                List<Object> command = new ArrayList<>(List.of("MSET"));
                for (Call call : calls) {
                    command.add(call.createKey());
                    command.add(call.createValue());
                }
                return sendCommands(List.of(command));
            }
        };
    }
}
