package io.relaymem.cluster.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.api.Credentials;
import io.relaymem.config.ConfigException;
import io.relaymem.config.NodeConfigFile;
import io.relaymem.config.PrivateFiles;
import io.relaymem.server.security.ClientSecurity;
import io.relaymem.server.security.TokenEntry;
import io.relaymem.server.security.TokenFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that a node starts with generated security files, and names the fault in others.  */
class SecurityFilesTest {
    private static final String CONFIG = """
            {
              "version": 1, "cluster_name": "c1", "cluster_id": "0f8fad5b-d9cb-469f-a165-70867728950e",
              "secret_file": "secret", "data_dir": "data", "witness_dir": "witness", "node_id": 1,
              "nodes": [{"id": 1, "host": "192.0.2.1", "resp_port": 1, "http_port": 2, "peer_port": 3}],
              "security": {"tokens_file": "tokens.json", "http_hosts": ["balancer.test"],
                "tls": {"certificate_file": "own/node.pem", "key_file": "own/node.key", "ca_file": "own/ca.pem"}}
            }
            """;

    @TempDir
    private static Path directory;

    @BeforeAll
    static void generateFiles() throws IOException {
        SecurityDirectory files = new SecurityDirectory(directory);
        files.createTokens();
        files.issueCertificate(List.of("192.0.2.1"), directory.resolve("own"));
        new SecurityDirectory(directory.resolve("other"))
                .issueCertificate(List.of("192.0.2.1"), directory.resolve("other"));
        Files.setPosixFilePermissions(
                Files.copy(directory.resolve("own/node.key"), directory.resolve("public.key")),
                PosixFilePermissions.fromString("rw-r--r--"));
        String tokens = Files.readString(files.getTokensFile());
        PrivateFiles.writeText(directory.resolve("misspelt.json"), tokens.replace("\"read\"", "\"reed\""));
        PrivateFiles.writeText(
                directory.resolve("unhashed.json"), tokens.replaceFirst("\\p{XDigit}{64}", "rmem_inPlaceOfItsHash"));
        PrivateFiles.writeText(directory.resolve("incomplete.json"), "{\"version\": 1}");
    }

    @Test
    void nodeBeyondLoopbackOmitsTlsOnlyIfItsFileAllowsThat() throws IOException {
        Path file = directory.resolve("plaintext.json");
        String tlsPattern = ",\\s*\"tls\": \\{.*?}";
        Files.writeString(file, CONFIG.replaceFirst(tlsPattern, ""));
        assertThatThrownBy(() -> new ClientSecurity(NodeConfigFile.readConfig(file)).close())
                .hasMessageContainingAll("security.tls is required", "security.allow_plaintext");

        Files.writeString(file, CONFIG.replaceFirst(tlsPattern, ", \"allow_plaintext\": true"));
        new ClientSecurity(NodeConfigFile.readConfig(file)).close();
    }

    @Test
    void revocationReachesNodesThatReadALinksTargetThroughTheirGroup(@TempDir Path otherDirectory) throws IOException {
        Path target = Files.copy(directory.resolve("tokens.json"), otherDirectory.resolve("shared.json"));
        Files.setPosixFilePermissions(target, PosixFilePermissions.fromString("rw-r-----"));
        Path link = Files.createSymbolicLink(otherDirectory.resolve("tokens.json"), target);
        TokenEntry token = TokenFile.readTokens(target).getFirst();

        new TokenFileEditor(link).markRevoked(List.of(token.sha256()));

        assertThat(link).isSymbolicLink();
        assertThat(TokenFile.readTokens(target)).doesNotContain(token);
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(target)))
                .isEqualTo("rw-r-----");
    }

    @ParameterizedTest
    @ValueSource(strings = {"tokens.json", "own/node.pem", "own/node.key", "own/ca.pem"})
    void acceptsAFileWithAByteOrderMarkAndCrlf(String file) throws IOException {
        PrivateFiles.writeText(
                directory.resolve("edited"),
                "\uFEFF" + Files.readString(directory.resolve(file)).replace("\n", "\r\n"));
        assertThatCode(() -> loadSecurity(CONFIG.replace(file, "edited"))).doesNotThrowAnyException();
    }

    @Test
    void readsATokenWithOnlyItsRequiredKeys() throws IOException {
        Path file = Files.writeString(
                directory.resolve("minimal.json"),
                "{\"version\":1,\"tokens\":[{\"name\":\"a\",\"sha256\":\"" + "A".repeat(64) + "\"}]}");
        assertThat(TokenFile.readTokens(file))
                .containsExactly(new TokenEntry("a", "a".repeat(64), false, List.of(), List.of()));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "tokens.json" | null              | 192.0.2.1 is not a loopback address
            tokens.json   | absent.json       | cannot read tokens_file
            tokens.json   | operator.token    | operator.token, line 1
            tokens.json   | misspelt.json     | unknown key "tokens[0].reed"
            tokens.json   | unhashed.json     | tokens[0]: sha256 must be
            tokens.json   | incomplete.json   | incomplete.json: tokens
            tokens_file   | token_file        | unknown key "security.token_file"
            ca_file       | cafile            | unknown key "security.tls.cafile"
            "own/ca.pem"  | null              | ca_file is required
            own/ca.pem    | absent.pem        | absent.pem
            own/ca.pem    | other/ca.pem      | certification path
            own/node.key  | public.key        | accessible to other users
            own/node.key  | other/node.key    | must match key_file
            own/node.pem  | operator.token    | certificate
            192.0.2.1     | 192.0.2.2         | matching IP address 192.0.2.2
            balancer.test | https://balancer  | http_hosts[] must be a host name
            """)
    void namesTheFault(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> loadSecurity(CONFIG.replace(original, replacement)))
                .isInstanceOf(ConfigException.class)
                .message()
                .contains(expectedMessage)
                .doesNotContainPattern("rmem_[\\w-]{4}");
    }

    @Test
    void newCertificatesKeepBothAuthoritiesOfARotation(@TempDir Path root) throws IOException {
        SecurityDirectory authority = new SecurityDirectory(root.resolve("authority"));
        List<String> hosts = List.of("192.0.2.1");
        authority.issueCertificate(hosts, root.resolve("node"));
        String bundle = Files.readString(directory.resolve("ca.pem")) + Files.readString(authority.getCaFile());
        Files.writeString(root.resolve("node/ca.pem"), bundle);

        authority.issueCertificate(hosts, root.resolve("node"));
        assertThat(root.resolve("node/ca.pem")).hasContent(bundle);

        Files.writeString(authority.getCaFile(), bundle);
        authority.issueCertificate(hosts, root.resolve("replacement"));
        assertThat(root.resolve("replacement/ca.pem")).hasContent(bundle);
        assertThatCode(() -> loadSecurity(CONFIG.replace("own/", root + "/replacement/")))
                .doesNotThrowAnyException();
    }

    @Test
    void newTokenCannotTakeTheNameOfARevokedOne(@TempDir Path root) {
        TokenFileEditor editor = new TokenFileEditor(root.resolve("tokens.json"));
        editor.addToken(new TokenEntry("agent", "a".repeat(64), false, List.of(), List.of()));
        editor.markRevoked(editor.findHashes("agent"));

        assertThatThrownBy(() -> editor.addToken(new TokenEntry("agent", "b".repeat(64), false, List.of(), List.of())))
                .hasMessageContaining("choose another name");
    }

    @Test
    void revocationKeepsTheFileReadableForANodeWithoutThatEndpoint(@TempDir Path root) throws IOException {
        Path file = Files.copy(directory.resolve("tokens.json"), root.resolve("tokens.json"));
        byte[] reply = "{\"error\":{\"code\":\"NOT_FOUND\"}}".getBytes(StandardCharsets.UTF_8);
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(404, reply.length);
                exchange.getResponseBody().write(reply);
            }
        });
        server.start();
        try {
            TokenScope.Member node = new TokenScope.Member(
                    "c1", 1, "localhost", server.getAddress().getPort(), null);
            assertThatThrownBy(() -> TokenRevoker.revokeToken(
                            file, "operator", new TokenScope(List.of(node), Credentials.NONE, true)))
                    .hasMessageContaining("c1 node 1");
        } finally {
            server.stop(0);
        }
        assertThat(TokenFile.readFile(file).version()).isOne();
    }

    @Test
    void enablesTokensForHostsBeyondLoopback() {
        assertThat(ClusterOptions.builder().hosts(List.of("192.0.2.1")).build().tokens())
                .isTrue();
        assertThat(ClusterOptions.builder().hosts(List.of("127.0.0.2")).build().tokens())
                .isFalse();
    }

    private static void loadSecurity(String config) throws IOException {
        new ClientSecurity(NodeConfigFile.readConfig(Files.writeString(directory.resolve("node.json"), config)))
                .close();
    }
}
