package io.relaymem.admin.option;

import io.relaymem.api.Credentials;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that connects to nodes. None takes a token itself, because other users can see it there. */
public final class CredentialOptions {

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description =
                    "A file with the access token (default: $RELAYMEM_TOKEN_FILE, or the token in $RELAYMEM_TOKEN).")
    private @Nullable Path tokenFile;

    @Option(
            names = "--ca-file",
            paramLabel = "FILE",
            description =
                    "Uses TLS, and trusts the certificate authorities in this PEM file (default: $RELAYMEM_CA_FILE).")
    private @Nullable Path caFile;

    /** Returns what the options provide, and the environment variables in place of absent options. */
    public Credentials readCredentials() {
        Credentials credentials = readOptionsAndTokenVariables();
        return credentials.tlsContext() != null
                ? credentials
                : findVariable("RELAYMEM_CA_FILE")
                        .map(Path::of)
                        .map(credentials::withCaFile)
                        .orElse(credentials);
    }

    /** Returns what overrides a local directory's credentials in an operator's command. The variables may be meant for another cluster. */
    public Credentials readOptions() {
        Credentials credentials = caFile == null ? Credentials.NONE : Credentials.NONE.withCaFile(caFile);
        return tokenFile == null ? credentials : credentials.withTokenFile(tokenFile);
    }

    /** Returns what overrides them in a data command, which must not get the operator's access if it was given a lesser token. */
    public Credentials readOptionsAndTokenVariables() {
        Credentials credentials = readOptions();
        return credentials.token() != null
                ? credentials
                : findVariable("RELAYMEM_TOKEN_FILE")
                        .map(Path::of)
                        .map(credentials::withTokenFile)
                        .or(() -> findVariable("RELAYMEM_TOKEN")
                                .map(String::strip)
                                .map(credentials::withToken))
                        .orElse(credentials);
    }

    private static Optional<String> findVariable(String name) {
        return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isBlank());
    }
}
