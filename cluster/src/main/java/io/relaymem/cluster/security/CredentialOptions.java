package io.relaymem.cluster.security;

import io.relaymem.api.Credentials;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that connects to nodes. None takes a token itself, because other users can see it there. */
public final class CredentialOptions {
    private static final String TOKEN_VARIABLE = "RELAYMEM_TOKEN";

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

    public Credentials readCredentials() {
        return applyTo(Credentials.NONE);
    }

    /** Returns {@code defaults} with the parts replaced that an option or an environment variable provides. */
    public Credentials applyTo(Credentials defaults) {
        Credentials withToken = findFile(tokenFile, "RELAYMEM_TOKEN_FILE")
                .map(defaults::withTokenFile)
                .or(() -> findVariable(TOKEN_VARIABLE).map(String::strip).map(defaults::withToken))
                .orElse(defaults);
        return findFile(caFile, "RELAYMEM_CA_FILE").map(withToken::withCaFile).orElse(withToken);
    }

    private static Optional<Path> findFile(@Nullable Path option, String variableName) {
        return Optional.ofNullable(option).or(() -> findVariable(variableName).map(Path::of));
    }

    private static Optional<String> findVariable(String name) {
        return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isBlank());
    }
}
