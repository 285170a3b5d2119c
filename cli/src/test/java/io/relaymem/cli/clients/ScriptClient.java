package io.relaymem.cli.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Objects;
import org.apache.commons.io.function.Uncheck;

/**
 * Runs a script in {@code src/test/clients}. It reads one command per line, as a JSON array, and answers each with a line
 * {@code {"reply":...}} or {@code {"error":"..."}}.
 */
final class ScriptClient implements CommandClient {
    private final Process process;

    ScriptClient(String interpreter, String scriptName, Endpoint endpoint) {
        InetSocketAddress address = endpoint.getAddress();
        ProcessBuilder builder = new ProcessBuilder(
                interpreter,
                "src/test/clients/" + scriptName,
                address.getHostString(),
                Integer.toString(address.getPort()));
        endpoint.security().ifPresent(security -> {
            builder.environment().put("RELAYMEM_TOKEN", security.token());
            builder.environment().put("RELAYMEM_CA_FILE", security.caFile().toString());
        });
        process = Uncheck.get(builder.redirectError(Redirect.INHERIT)::start);
    }

    @Override
    public JsonNode executeCommand(String name, String namespace, String... options) throws CommandException {
        ArrayNode command = JSON.createArrayNode().add(name).add(namespace);
        Arrays.stream(options).forEach(command::add);
        JsonNode response = Uncheck.apply(this::exchangeLines, command);
        if (response.has("error")) {
            throw new CommandException(response.get("error").asText());
        }
        return response.get("reply");
    }

    private JsonNode exchangeLines(JsonNode command) throws IOException {
        process.outputWriter(UTF_8).append(command + "\n").flush();
        return JSON.readTree(Objects.requireNonNull(process.inputReader(UTF_8).readLine(), "the script has exited"));
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }
}
