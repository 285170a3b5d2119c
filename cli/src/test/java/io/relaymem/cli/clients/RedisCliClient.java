package io.relaymem.cli.clients;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.cli.support.ProgramResult;
import java.net.InetSocketAddress;
import java.util.List;
import org.apache.commons.io.function.Uncheck;

/** Starts {@code redis-cli -c} for each command. */
record RedisCliClient(Endpoint endpoint) implements CommandClient {
    @Override
    public JsonNode executeCommand(String name, String namespace, String... options) throws CommandException {
        InetSocketAddress address = endpoint.getAddress();
        ProcessBuilder builder = new ProcessBuilder(
                "redis-cli",
                "-c",
                "-e",
                "--json",
                "-h",
                address.getHostString(),
                "-p",
                Integer.toString(address.getPort()));
        endpoint.security().ifPresent(security -> {
            builder.environment().put("REDISCLI_AUTH", security.token());
            builder.command()
                    .addAll(List.of("--tls", "--cacert", security.caFile().toString()));
        });
        builder.command().addAll(List.of(name, namespace));
        builder.command().addAll(List.of(options));
        ProgramResult result = ProgramResult.runProgram(builder);
        if (result.exitCode() != 0) {
            throw new CommandException(result.errorOutput().strip());
        }
        return Uncheck.get(() -> JSON.readTree(result.output()));
    }

    @Override
    public void close() {}
}
