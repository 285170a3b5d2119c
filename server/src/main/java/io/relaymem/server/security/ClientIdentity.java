package io.relaymem.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.api.parse.RequestErrors;
import io.relaymem.server.request.AccessCheck;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The token that one connection has presented. Each check looks it up again, so that a revocation also applies to open
 * connections. A failed check throws {@link RequestException}; on a node without tokens, every check passes.
 */
public final class ClientIdentity {

    private final @Nullable TokenStore tokens;
    private @Nullable String tokenHash;
    private @Nullable String lastAcceptedHash;
    private boolean isAdmittedCluster;

    public ClientIdentity(@Nullable TokenStore tokens) {
        this.tokens = tokens;
    }

    /** Replaces the connection's token, even by an invalid or absent one, and checks it. */
    public void presentToken(@Nullable String token) {
        if (tokens != null) {
            tokenHash = token == null ? null : TokenEntry.hashToken(token);
            checkToken();
            lastAcceptedHash = tokenHash;
        }
    }

    /** Records that the connection has presented the key of another cluster's slot moves. That permits no other request. */
    public void markAdmittedCluster() {
        isAdmittedCluster = true;
    }

    /** Returns whether the node requires tokens and the connection has presented no valid one, or has lost it since. */
    public boolean isAnonymous() {
        return tokens != null
                && !isAdmittedCluster
                && (lastAcceptedHash == null || tokens.findPermissions(lastAcceptedHash) == null);
    }

    /** Requires any valid token, for a request that reveals no memory and changes nothing. */
    public void checkToken() {
        if (tokens != null) {
            requirePermissions(tokens, tokenHash, /* statusOnly= */ true);
        }
    }

    /** Requires an operator token. {@code action} is the subject of the error message. */
    public void checkOperator(String action) {
        if (tokens != null && !requirePermissions(tokens, tokenHash).operator()) {
            throw new RequestException(ErrorCode.FORBIDDEN, action + " requires an operator token");
        }
    }

    /** Requires access to {@code namespace}, which implies access to every namespace that starts with it. */
    public void checkAccess(byte[] namespace, boolean write) {
        if (tokens != null) {
            checkPermissions(requirePermissions(tokens, tokenHash), namespace, write);
        }
    }

    /** Returns {@link #checkAccess} for the present token, which a later request of the connection may replace. */
    public AccessCheck captureAccessCheck() {
        TokenStore store = tokens;
        String capturedHash = tokenHash;
        return store == null
                ? AccessCheck.UNRESTRICTED
                : (namespace, write) -> checkPermissions(requirePermissions(store, capturedHash), namespace, write);
    }

    private static void checkPermissions(Permissions permissions, byte[] namespace, boolean write) {
        if (!permissions.allowsAccess(namespace, write)) {
            throw new RequestException(
                    ErrorCode.FORBIDDEN,
                    "token '%s' has no %s access to %s"
                            .formatted(
                                    permissions.tokenName(),
                                    write ? "write" : "read",
                                    namespace.length == 0
                                            ? "all namespaces; give a prefix"
                                            : "namespace " + RequestErrors.quoteValue(new String(namespace, UTF_8))));
        }
    }

    /** Requires any valid token, and returns a test of the namespaces that it may read now. That test never throws. */
    public Predicate<byte[]> createReadFilter() {
        if (tokens == null) {
            return _ -> true;
        }
        Permissions permissions = requirePermissions(tokens, tokenHash);
        return namespace -> permissions.allowsAccess(namespace, /* write= */ false);
    }

    private static Permissions requirePermissions(TokenStore store, @Nullable String tokenHash) {
        return requirePermissions(store, tokenHash, /* statusOnly= */ false);
    }

    private static Permissions requirePermissions(TokenStore store, @Nullable String tokenHash, boolean statusOnly) {
        if (tokenHash == null) {
            throw new RequestException(
                    ErrorCode.UNAUTHENTICATED,
                    "this node requires a token: send AUTH over RESP, or an Authorization: Bearer header over HTTP");
        }
        // First, because the revocations arrive before the recovery is complete.
        boolean mayBeRevoked = store.mayBeRevoked(tokenHash, statusOnly);
        Permissions permissions = store.findPermissions(tokenHash);
        if (permissions == null) {
            throw new RequestException(ErrorCode.UNAUTHENTICATED, "the token is unknown or was revoked");
        }
        if (mayBeRevoked) {
            throw new RequestException(
                    ErrorCode.RECOVERING,
                    "this node has lost its list of revoked tokens, or cannot verify it; start a majority of the nodes (after a restore, all), or add a new token to its tokens_file");
        }
        return permissions;
    }
}
