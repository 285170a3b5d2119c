package io.relaymem.cli.clients;

import static io.lettuce.core.codec.StringCodec.UTF8;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.lettuce.core.RedisException;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SslOptions;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.ClusterTopologyRefreshOptions;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.api.sync.RedisClusterCommands;
import io.lettuce.core.output.NestedMultiOutput;
import io.lettuce.core.protocol.CommandArgs;
import java.net.InetSocketAddress;
import java.time.Duration;

/** Lettuce, configured as in docs/clients/redis.md. */
final class LettuceClient implements CommandClient {
    private final RedisClusterClient client;
    private final RedisClusterCommands<String, String> commands;

    LettuceClient(Endpoint endpoint) {
        InetSocketAddress address = endpoint.getAddress();
        RedisURI.Builder uri = RedisURI.Builder.redis(address.getHostString(), address.getPort())
                .withTimeout(COMMAND_TIMEOUT);
        ClusterClientOptions.Builder options = ClusterClientOptions.builder()
                .topologyRefreshOptions(ClusterTopologyRefreshOptions.builder()
                        .enablePeriodicRefresh(Duration.ofSeconds(1))
                        .build());
        endpoint.security().ifPresent(security -> {
            uri.withPassword(security.token().toCharArray()).withSsl(true);
            options.sslOptions(SslOptions.builder()
                    .trustManager(security.caFile().toFile())
                    .build());
        });
        client = RedisClusterClient.create(uri.build());
        client.setOptions(options.build());
        commands = client.connect().sync();
    }

    @Override
    public JsonNode executeCommand(String name, String namespace, String... options) throws CommandException {
        CommandArgs<String, String> arguments =
                new CommandArgs<>(UTF8).addKey(namespace).addValues(options);
        try {
            return JSON.valueToTree(
                    commands.dispatch(() -> name.getBytes(UTF_8), new NestedMultiOutput<>(UTF8), arguments));
        } catch (RedisException e) {
            throw new CommandException(e);
        }
    }

    @Override
    public void close() {
        client.close();
    }
}
