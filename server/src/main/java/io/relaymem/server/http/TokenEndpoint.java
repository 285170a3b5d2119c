package io.relaymem.server.http;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.api.parse.CommandParameters;
import io.relaymem.api.parse.RequestErrors;
import io.relaymem.config.ConfigException;
import io.relaymem.config.NodeConfig;
import io.relaymem.server.security.Revocations;
import io.relaymem.server.security.TokenEntry;
import io.relaymem.server.security.TokenStore;
import io.relaymem.server.status.StatusJson;
import io.relaymem.server.status.StatusSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/tokens/revoke}, which makes this node refuse a token permanently. */
final class TokenEndpoint {
    private static final String HASH_PARAMETER = "sha256";

    private final StatusSource statusSource;
    private final @Nullable TokenStore tokens;

    TokenEndpoint(StatusSource statusSource, @Nullable TokenStore tokens) {
        this.statusSource = statusSource;
        this.tokens = tokens;
    }

    void revokeToken(HttpExchange exchange, byte[] body) {
        String tokenHash = parseHash(body);
        if (tokens == null) {
            throw RequestErrors.createInvalid("this node has no security.tokens_file, so it accepts every client");
        }
        CompletableFuture<Boolean> stored = tokens.addRevocations(Revocations.ofHashes(List.of(tokenHash)));
        if (!tokens.getRevocations().containsHash(tokenHash)) {
            throw RequestErrors.createInvalid(
                    "this node holds the maximum of " + Revocations.MAX_COUNT + " revocations");
        }
        if (tokens.getRecovery().isDiskStale()) {
            throw new RequestException(
                    ErrorCode.RECOVERING,
                    "this node refuses the token now, but its disk is empty or stale, so its volume may not be mounted;"
                            + " it confirms once it has rejoined");
        }
        var _ = stored.thenAccept(isDurable -> exchange.getLoop().execute(() -> sendOutcome(exchange, isDurable)));
    }

    private void sendOutcome(HttpExchange exchange, boolean isDurable) {
        if (!isDurable) {
            exchange.sendError(new RequestException(
                    ErrorCode.OUTCOME_UNKNOWN, "this node cannot store the revocation in its data_dir; see its log"));
            return;
        }
        NodeConfig config = statusSource.getConfig();
        ObjectNode result = JsonNodeFactory.instance
                .objectNode()
                .put("cluster", config.clusterName())
                .put("node", config.nodeId())
                .put("fleet_member", config.fleet() != null);
        StatusJson.putAddresses(
                result.putArray("nodes"),
                config.nodes().stream()
                        .filter(node -> statusSource.getMembership().isMember(node.id()))
                        .toList());
        exchange.sendJson(200, result.toString());
    }

    private static String parseHash(byte[] body) {
        CommandParameters parameters =
                CommandParameters.parseBody(body, Map.of(HASH_PARAMETER, CommandParameters.Type.STRING));
        try {
            return TokenEntry.normalizeHash(parameters.requireString(HASH_PARAMETER));
        } catch (ConfigException e) {
            throw RequestErrors.createInvalid(String.valueOf(e.getMessage()));
        }
    }
}
