package io.relaymem.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Who may use a node, and how its connections are encrypted.
 *
 * @param tokensFile the valid tokens, or null if clients need none
 * @param tls the TLS files of all three ports, or null for plain TCP
 * @param httpHosts further host names, such as a load balancer's, under which HTTP clients may reach the node
 * @param allowPlaintext whether the node may listen beyond loopback without {@code tls}, which saves certificates and
 *     encryption. It is off because tokens and memories are then readable on the network; turn it on only where the network
 *     encrypts. See journal/plaintext-beyond-loopback-by-default.md.
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record SecurityConfig(
        @Nullable Path tokensFile,
        @Nullable TlsConfig tls,
        List<String> httpHosts,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean allowPlaintext) {
    public static final SecurityConfig NONE = new SecurityConfig(null, null, List.of());

    @JsonCreator
    public SecurityConfig {
        httpHosts = Objects.requireNonNullElse(httpHosts, List.of());
        httpHosts.forEach(host -> ConfigChecks.requireHost("http_hosts[]", host));
        httpHosts = List.copyOf(httpHosts);
    }

    public SecurityConfig(@Nullable Path tokensFile, @Nullable TlsConfig tls, List<String> httpHosts) {
        this(tokensFile, tls, httpHosts, /* allowPlaintext= */ false);
    }

    SecurityConfig resolvePaths(Path directory) {
        return new SecurityConfig(
                tokensFile == null ? null : directory.resolve(tokensFile),
                tls == null ? null : tls.resolvePaths(directory),
                httpHosts,
                allowPlaintext);
    }
}
