package io.relaymem.cli.clients;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.cli.support.ProgramResult;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import redis.clients.jedis.BuilderFactory;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.CommandObject;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClusterClient;
import redis.clients.jedis.SslOptions;
import redis.clients.jedis.exceptions.JedisException;
import redis.clients.jedis.util.SafeEncoder;

/** Jedis, configured as in docs/clients/redis.md. */
final class JedisClient implements CommandClient {
    private static final String STORE_PASSWORD = "changeit";

    private final RedisClusterClient client;

    JedisClient(Endpoint endpoint) {
        InetSocketAddress address = endpoint.getAddress();
        var config = DefaultJedisClientConfig.builder().timeoutMillis((int) COMMAND_TIMEOUT.toMillis());
        endpoint.security()
                .ifPresent(
                        security -> config.password(security.token()).sslOptions(createSslOptions(security.caFile())));
        client = RedisClusterClient.builder()
                .nodes(Set.of(new HostAndPort(address.getHostString(), address.getPort())))
                .clientConfig(config.build())
                .build();
    }

    private static SslOptions createSslOptions(Path caFile) {
        Path trustStore = caFile.resolveSibling("ca.p12");
        String keytool =
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
        ProgramResult.runProgram(new ProcessBuilder(
                        keytool,
                        "-importcert",
                        "-noprompt",
                        "-file",
                        caFile.toString(),
                        "-keystore",
                        trustStore.toString(),
                        "-storepass",
                        STORE_PASSWORD))
                .requireOutput();
        return SslOptions.builder()
                .truststore(trustStore.toFile(), STORE_PASSWORD.toCharArray())
                .build();
    }

    @Override
    public JsonNode executeCommand(String name, String namespace, String... options) throws CommandException {
        var arguments = new CommandArguments(() -> SafeEncoder.encode(name))
                .key(namespace)
                .addObjects(List.of(options));
        try {
            return JSON.valueToTree(
                    client.executeCommand(new CommandObject<>(arguments, BuilderFactory.ENCODED_OBJECT)));
        } catch (JedisException e) {
            throw new CommandException(e);
        }
    }

    @Override
    public void close() {
        client.close();
    }
}
