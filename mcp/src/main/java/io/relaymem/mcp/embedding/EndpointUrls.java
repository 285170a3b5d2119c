package io.relaymem.mcp.embedding;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.Locale;
import java.util.Objects;

/** Derives the URL of embedding requests from {@code --embedding-url}. No message quotes it, since it may hold a key. */
final class EndpointUrls {
    private EndpointUrls() {}

    /** Keeps the query string, and appends {@code /embeddings} to the path unless it ends so. */
    static URI resolveUrl(String baseUrl) {
        URI base = parseUrl(baseUrl.strip());
        String scheme = Objects.requireNonNullElse(base.getScheme(), "").toLowerCase(Locale.ROOT);
        if (!scheme.matches("https?")) {
            throw new IllegalArgumentException("--embedding-url must start with http:// or https://");
        }
        if (base.getHost() == null || base.getPort() > 65_535) {
            throw new IllegalArgumentException(
                    "--embedding-url must have an IP address or a host name without underscores, and a valid port");
        }
        if (base.getRawUserInfo() != null) {
            throw new IllegalArgumentException(
                    "--embedding-url must not have a user or password; set RELAYMEM_EMBEDDING_API_KEY instead");
        }
        // The JDK's client refuses a TLS server name with a final dot.
        String authority = scheme.equals("https")
                ? base.getRawAuthority().replaceFirst("\\.(?=(:\\d*)?$)", "")
                : base.getRawAuthority();
        String path = base.getRawPath().replaceFirst("(/embeddings)?/*$", "") + "/embeddings";
        return URI.create(
                scheme + "://" + authority + path + (base.getRawQuery() == null ? "" : "?" + base.getRawQuery()));
    }

    private static URI parseUrl(String text) {
        try {
            return new URI(text);
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException(
                    "--embedding-url is not a URL: " + e.getReason() + " at index " + e.getIndex());
        }
    }
}
