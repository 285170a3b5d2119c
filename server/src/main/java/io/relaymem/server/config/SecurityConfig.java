package io.relaymem.server.config;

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
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record SecurityConfig(
        @Nullable Path tokensFile, @Nullable TlsConfig tls, List<String> httpHosts) {
    public static final SecurityConfig NONE = new SecurityConfig(null, null, List.of());

    public SecurityConfig {
        httpHosts = Objects.requireNonNullElse(httpHosts, List.of());
        httpHosts.forEach(host -> ConfigChecks.requireHost("http_hosts[]", host));
        httpHosts = List.copyOf(httpHosts);
    }

    SecurityConfig resolvePaths(Path directory) {
        return new SecurityConfig(
                tokensFile == null ? null : directory.resolve(tokensFile),
                tls == null ? null : tls.resolvePaths(directory),
                httpHosts);
    }
}
