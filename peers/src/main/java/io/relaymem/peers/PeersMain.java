package io.relaymem.peers;

import io.relaymem.peers.etcd.EtcdPeer;
import io.relaymem.peers.plot.PlotCommand;
import io.relaymem.peers.postgres.PostgresPeer;
import io.relaymem.peers.redis.RedisPeer;
import io.relaymem.peers.redis.RedisProduct;
import io.relaymem.peers.search.SearchCommand;
import io.relaymem.peers.sofajraft.SofaJraftPeer;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of {@code relaymem peers}. It has its own jar, so that the product does not contain the peers' libraries. */
@Command(
        name = "relaymem peers",
        mixinStandardHelpOptions = true,
        description = "Measure other systems under relaymem's load generator.")
public final class PeersMain {
    private PeersMain() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    static CommandLine createCommandLine() {
        return new CommandLine(new PeersMain())
                .addSubcommand("redis", createRedisCommand(RedisProduct.REDIS))
                .addSubcommand("valkey", createRedisCommand(RedisProduct.VALKEY))
                .addSubcommand("sofajraft", new PeerCommand(new SofaJraftPeer()))
                .addSubcommand("etcd", new PeerCommand(new EtcdPeer()))
                .addSubcommand("pgvector", new PeerCommand(new PostgresPeer()))
                .addSubcommand(new SearchCommand())
                .addSubcommand(new PlotCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler((exception, command, _) -> {
                    command.getErr().println("error: " + Objects.requireNonNullElse(exception.getMessage(), exception));
                    return 1;
                });
    }

    private static CommandLine createRedisCommand(RedisProduct product) {
        RedisPeer peer = new RedisPeer(product);
        return new CommandLine(new PeerCommand(peer)).addMixin("peer", peer);
    }
}
