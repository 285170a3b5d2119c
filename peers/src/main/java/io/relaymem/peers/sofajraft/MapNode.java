package io.relaymem.peers.sofajraft;

import com.alipay.remoting.rpc.RpcServer;
import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.RaftGroupService;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import com.alipay.sofa.jraft.rpc.RaftRpcServerFactory;
import com.alipay.sofa.jraft.rpc.impl.BoltRpcServer;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.relaymem.peers.cluster.NodeLayout;
import io.relaymem.peers.resp.RespCodec;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/** One process of a hash map that SOFAJRaft replicates. Its arguments are a {@link NodeLayout} and the node index. */
public final class MapNode {
    private MapNode() {}

    public static void main(String[] arguments) {
        try {
            startNode(
                    new NodeLayout(
                            Path.of(arguments[0]), Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2])),
                    Integer.parseInt(arguments[3]));
        } catch (Exception e) {
            // The library's threads would keep the process alive.
            LoggerFactory.getLogger(MapNode.class).error("cannot start the node", e);
            System.exit(1);
        }
    }

    /** Returns the file that exists while the node leads. */
    static Path getLeaderFile(NodeLayout layout, int nodeIndex) {
        return layout.getDataDirectory(nodeIndex).resolve("leader");
    }

    private static void startNode(NodeLayout layout, int nodeIndex) {
        MapStateMachine stateMachine = new MapStateMachine(getLeaderFile(layout, nodeIndex));
        Node node = startRaft(layout, nodeIndex, stateMachine);
        ThreadLocal<CommandBatcher> batchers = ThreadLocal.withInitial(() -> new CommandBatcher(node, stateMachine));
        new ServerBootstrap()
                .group(new MultiThreadIoEventLoopGroup(layout.countIoThreads(), EpollIoHandler.newFactory()))
                .channel(EpollServerSocketChannel.class)
                .childHandler(RespCodec.createInitializer(batchers::get))
                .bind(layout.getClientAddress(nodeIndex))
                .syncUninterruptibly();
    }

    private static Node startRaft(NodeLayout layout, int nodeIndex, MapStateMachine stateMachine) {
        NodeOptions options = new NodeOptions();
        options.setFsm(stateMachine);
        options.setLogUri(layout.getDataDirectory(nodeIndex).resolve("log").toString());
        options.setRaftMetaUri(
                layout.getDataDirectory(nodeIndex).resolve("meta").toString());
        options.setInitialConf(JRaftUtils.getConfiguration(NodeLayout.joinNodes(layout::formatReplicationAddress)));
        options.getRaftOptions().setSync(true);
        options.getRaftOptions().setReadOnlyOptions(ReadOnlyOption.ReadOnlySafe);
        options.getRaftOptions().setOpenStatistics(false);
        PeerId id = JRaftUtils.getPeerId(layout.formatReplicationAddress(nodeIndex));
        // The library's own factory would listen on every interface.
        BoltRpcServer server = new BoltRpcServer(new RpcServer(id.getIp(), id.getPort(), true));
        RaftRpcServerFactory.addRaftRequestProcessors(server);
        return new RaftGroupService("map", id, options, server).start();
    }
}
