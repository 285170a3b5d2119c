package io.relaymem.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.relaymem.config.NodeConfig;
import io.relaymem.server.move.SlotService;
import io.relaymem.server.security.ClientIdentity;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides who may request a path on one connection. An endpoint that is not listed here needs an operator. */
final class EndpointAccess {
    private static final String BEARER_PREFIX = "Bearer ";

    /** Load balancers and probes usually send no token, and their own Host header. The replies hold no data. */
    private static final Set<String> HEALTH_PATHS = Set.of("/health", "/health/live");

    private static final Set<String> ANY_TOKEN_PATHS = Set.of("/v1/status", "/metrics", "/v1/usage");

    private final OriginGuard originGuard;
    private final ClientIdentity identity;
    private final OperatorEndpoints endpoints;

    EndpointAccess(NodeConfig config, ClientIdentity identity, OperatorEndpoints endpoints) {
        originGuard = new OriginGuard(config);
        this.identity = identity;
        this.endpoints = endpoints;
    }

    /** Checks a request's origin and token before its body is buffered. Throws {@link RequestException}. */
    void checkHeaders(String path, HttpHeaders headers) {
        OriginGuard.checkSingleHost(headers);
        if (!HEALTH_PATHS.contains(path)) {
            originGuard.checkHost(headers);
        }
        // The dashboard's page holds no data itself, so links from other sites may open it.
        if (!path.equals("/")) {
            OriginGuard.checkOrigin(headers);
        }
        if (path.equals(SlotService.IMPORT_PATH)) {
            endpoints.checkMoveKey(findBearerToken(headers));
            identity.markAdmittedCluster();
        } else if (!isPublic(path)) {
            identity.presentToken(findBearerToken(headers));
        }
    }

    /** Throws {@link RequestException} unless the request's token permits the operator endpoint at {@code path}. */
    void checkOperatorEndpoint(String path) {
        if (ANY_TOKEN_PATHS.contains(path)) {
            identity.checkToken();
        } else if (!isPublic(path) && !path.equals(SlotService.IMPORT_PATH)) {
            identity.checkOperator(path);
        }
    }

    /** Returns false for a health check under an unknown host name, which may come from a page with a rebound name. */
    boolean allowsResponseBody(HttpHeaders headers) {
        return originGuard.hasKnownHost(headers);
    }

    private boolean isPublic(String path) {
        return HEALTH_PATHS.contains(path) || path.equals(SlotService.CLAIMS_PATH) || endpoints.isStaticResource(path);
    }

    static @Nullable String findBearerToken(HttpHeaders headers) {
        String value = headers.get(HttpHeaderNames.AUTHORIZATION, "");
        return value.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
                ? value.substring(BEARER_PREFIX.length()).strip()
                : null;
    }
}
