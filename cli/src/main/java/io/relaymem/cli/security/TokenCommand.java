package io.relaymem.cli.security;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.cli.option.EndpointConverter;
import io.relaymem.cli.option.HttpEndpoint;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cluster.security.SecurityDirectory;
import io.relaymem.cluster.security.TokenFileEditor;
import io.relaymem.cluster.security.TokenRevoker;
import io.relaymem.cluster.security.TokenScope;
import io.relaymem.server.security.TokenEntry;
import io.relaymem.server.security.TokenFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code relaymem token}. */
@Command(
        name = "token",
        description = "Adds, lists and revokes access tokens.",
        footer =
                "A node loads a new token from its tokens file within a second. Copy the file to nodes on other machines.")
public final class TokenCommand {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** Exactly one of {@code --dir} and {@code --file}. */
    static final class FileOptions {
        @Option(names = "--dir", paramLabel = "DIRECTORY", description = "A cluster on this machine.")
        private @Nullable Path directory;

        @Option(names = "--file", paramLabel = "FILE", description = "A node's security.tokens_file.")
        private @Nullable Path file;

        Path resolveFile() {
            if (file != null) {
                return file;
            }
            Path tokensFile = SecurityDirectory.resolveIn(Objects.requireNonNull(directory))
                    .getTokensFile();
            if (!Files.exists(tokensFile)) {
                throw new ClusterException(
                        tokensFile + " is missing; create a cluster that requires tokens with --tokens");
            }
            return tokensFile;
        }
    }

    /** At most one of {@code --fleet} and {@code --endpoint}. */
    static final class NodeOptions {
        @Option(
                names = "--fleet",
                paramLabel = "FILE",
                description = "The fleet file of the nodes that use the tokens.")
        private @Nullable Path fleetFile;

        @Option(
                names = "--endpoint",
                paramLabel = "HOST:PORT",
                converter = EndpointConverter.class,
                description = "The HTTP address of any node of the one cluster that uses the tokens.")
        private @Nullable HttpEndpoint endpoint;

        TokenScope createScope(Path tokensFile, CredentialOptions credentials) {
            if (endpoint == null) {
                return TokenScope.ofFleetFile(Objects.requireNonNull(fleetFile), tokensFile, credentials);
            }
            TokenScope scope = TokenScope.ofEndpoint(endpoint.host(), endpoint.port(), tokensFile, credentials);
            endpoint.checkCredentials(scope.credentials());
            return scope;
        }
    }

    /** The permissions of a new token. */
    static final class PermissionOptions {
        @Option(names = "--operator", description = "Permits everything: all namespaces and all operator calls.")
        private boolean operator;

        @Option(
                names = "--read",
                paramLabel = "PREFIX",
                description = "Permits recalls in the namespaces with this prefix; '' means all.")
        private List<String> readPrefixes = new ArrayList<>();

        @Option(
                names = "--write",
                paramLabel = "PREFIX",
                description = "Permits writes and recalls in the namespaces with this prefix.")
        private List<String> writePrefixes = new ArrayList<>();

        TokenEntry createEntry(String name, String token) {
            return new TokenEntry(name, TokenEntry.hashToken(token), operator, readPrefixes, writePrefixes);
        }
    }

    @Command(
            name = "add",
            description =
                    "Creates a token and prints it, once. Without a permission, it can read only status and metrics.")
    void addToken(
            @ArgGroup(multiplicity = "1") FileOptions file,
            @Option(names = "--name", paramLabel = "NAME", required = true, description = "A unique name, not secret.")
                    String name,
            @Mixin PermissionOptions permissions,
            @Mixin ReportOutput output) {
        String token = TokenFileEditor.generateToken();
        new TokenFileEditor(file.resolveFile()).addToken(permissions.createEntry(name, token));
        output.printReport(JSON.createObjectNode().put("name", name).put("token", token), token);
    }

    @Command(name = "list", description = "Prints the names and permissions of the tokens.")
    void listTokens(@ArgGroup(multiplicity = "1") FileOptions file, @Mixin ReportOutput output) {
        List<TokenEntry> tokens = TokenFile.readTokens(file.resolveFile());
        output.printReport(
                JSON.valueToTree(Map.of("tokens", tokens)),
                tokens.stream().map(TokenCommand::describeToken).collect(Collectors.joining("\n")));
    }

    @Command(
            name = "revoke",
            description =
                    "Revokes a token on every node, also for open connections. Fails unless every node confirms that.",
            footer =
                    "--fleet or --endpoint is needed only for a file that no `cluster` or `fleet` command wrote. The command is safe to repeat.")
    void revokeToken(
            @ArgGroup(multiplicity = "1") FileOptions file,
            @ArgGroup @Nullable NodeOptions nodes,
            @Mixin CredentialOptions credentials,
            @Option(names = "--name", paramLabel = "NAME", required = true, description = "The token's name.")
                    String name,
            @Mixin ReportOutput output) {
        Path tokensFile = file.resolveFile();
        TokenRevoker.revokeToken(
                tokensFile,
                name,
                nodes == null
                        ? TokenScope.findScope(tokensFile, credentials).orElse(null)
                        : nodes.createScope(tokensFile, credentials));
        output.printReport(JSON.createObjectNode().put("revoked", name), "Revoked token " + name + ".");
    }

    private static String describeToken(TokenEntry token) {
        JsonNode readPrefixes = JSON.valueToTree(token.read());
        JsonNode writePrefixes = JSON.valueToTree(token.write());
        return token.name() + ": "
                + (token.operator() ? "operator" : "read " + readPrefixes + ", write " + writePrefixes);
    }
}
