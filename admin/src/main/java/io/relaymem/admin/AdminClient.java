package io.relaymem.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Throwables;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.relaymem.admin.support.JsonFiles;
import io.relaymem.api.Credentials;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.config.HostNames;
import io.relaymem.config.SettingsChange;
import java.net.ConnectException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** A blocking client for the HTTP port of one node. It never retries a POST request. */
public final class AdminClient implements MigrationTarget {
    private static final Duration GET_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration REVOCATION_TIMEOUT = Duration.ofSeconds(5);

    /** Longer than the time that a node gives a migration step. */
    private static final Duration POST_TIMEOUT = Duration.ofSeconds(20);

    /** The longest silence of a node, also while it runs a command with a longer timeout. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

    /** Each HTTP client has its own threads and connections, so instances with the same TLS settings share one. */
    private static final LoadingCache<Optional<SSLContext>, HttpClient> HTTP_CLIENTS = CacheBuilder.newBuilder()
            .expireAfterAccess(Duration.ofMinutes(1))
            .build(CacheLoader.from(AdminClient::createHttpClient));

    private static final ConnectionLimiter CONNECTION_LIMITER = new ConnectionLimiter();

    private final URI baseUri;
    private final Credentials credentials;
    private final @Nullable Supplier<NodeIdentity> expectedIdentity;

    /** Creates a client for whichever node has the address. */
    public AdminClient(String host, int httpPort, Credentials credentials) {
        this(host, httpPort, credentials, null);
    }

    /** Creates a client that accepts the status of, and sends operators' commands to, only the node of {@code expectedIdentity}. */
    public AdminClient(
            String host, int httpPort, Credentials credentials, @Nullable Supplier<NodeIdentity> expectedIdentity) {
        this.expectedIdentity = expectedIdentity;
        this.credentials = credentials;
        try {
            baseUri = new URI(
                    credentials.tlsContext() == null ? "http" : "https",
                    null,
                    credentials.tlsContext() == null ? host : HostNames.removeFinalDot(host),
                    httpPort,
                    "/",
                    null,
                    null);
        } catch (URISyntaxException e) {
            throw new ClusterException("host is invalid: '" + host + "'", e);
        }
    }

    public NodeStatus getStatus() {
        NodeStatus status = NodeStatus.fromJson(get("/v1/status").requireSuccess());
        Optional<String> mismatch = Optional.ofNullable(expectedIdentity)
                .flatMap(identity -> identity.get().findMismatch(status));
        if (mismatch.isPresent()) {
            throw new AdminException(
                    AdminException.WRONG_NODE,
                    "the node listed at " + baseUri.getAuthority() + " " + mismatch.get(),
                    false);
        }
        return status;
    }

    /** Returns the status, or nothing if the node does not answer. A refused token is an {@link AdminException}. */
    public Optional<NodeStatus> findStatus() {
        return findStatus(_ -> {});
    }

    /** Like {@link #findStatus()}, and passes the reason for an absent status to {@code failureListener}. */
    public Optional<NodeStatus> findStatus(Consumer<String> failureListener) {
        try {
            return Optional.of(getStatus());
        } catch (AdminException e) {
            throwIfUnauthenticated(e);
            failureListener.accept(String.valueOf(e.getMessage()));
            return Optional.empty();
        }
    }

    /** Returns whether the node answers with its status, or says that it cannot check tokens yet. */
    public boolean hasStarted() {
        try {
            var _ = getStatus();
            return true;
        } catch (AdminException e) {
            throwIfUnauthenticated(e);
            return e.getCode().equals(ErrorCode.RECOVERING.name());
        }
    }

    private static void throwIfUnauthenticated(AdminException error) {
        if (error.getCode().equals(ErrorCode.UNAUTHENTICATED.name())) {
            throw error;
        }
    }

    @Override
    public NodeStatus migrate(MigrationStep step) {
        return NodeStatus.fromJson(postCommand("/v1/migration/" + step.name().toLowerCase(Locale.ROOT), "{}")
                .requireSuccess());
    }

    @Override
    public DigestReport checkDigests() {
        return new DigestReport(postCommand("/v1/migration/check", "{}").requireSuccess());
    }

    /** Makes the node count in quorums with the data that it has, which can lose acknowledged writes. */
    public NodeStatus declareCurrent() {
        return NodeStatus.fromJson(postCommand("/v1/recovery/declare-current", "{\"accept_data_loss\":true}")
                .requireSuccess());
    }

    /** Moves the write authority to {@code targetId}, or to any other node if that is null. */
    public NodeStatus transferLeadership(@Nullable Integer targetId) {
        return NodeStatus.fromJson(
                postCommand("/v1/leader/transfer", targetId == null ? "{}" : "{\"to\":" + targetId + "}")
                        .requireSuccess());
    }

    /** Raises the cluster version to the newest one, which no earlier release can run. */
    public NodeStatus finalizeUpgrade() {
        return NodeStatus.fromJson(postCommand("/v1/upgrade/finalize", "{}").requireSuccess());
    }

    /** Returns the node's confirmation once it has stored the revocation. */
    public JsonNode revokeToken(String tokenHash) {
        return sendRequest(createPost("/v1/tokens/revoke", "{\"sha256\":\"" + tokenHash + "\"}", REVOCATION_TIMEOUT))
                .requireSuccess();
    }

    public NodeStatus changeSettings(SettingsChange change) {
        return NodeStatus.fromJson(
                postCommand("/v1/settings", JsonFiles.toTree(change).toString()).requireSuccess());
    }

    /** Repeats a node's first request among those to many nodes once, because the burst of connections may have failed it. */
    public AdminResponse get(String path) {
        boolean isFirstRequest = !CONNECTION_LIMITER.isRecent(baseUri.getAuthority());
        try {
            return sendGet(path);
        } catch (AdminException e) {
            if (isFirstRequest && CONNECTION_LIMITER.hasManyAddresses()) {
                return sendGet(path);
            }
            throw e;
        }
    }

    public AdminResponse post(String path, String json) {
        return sendRequest(createPost(path, json, POST_TIMEOUT));
    }

    /** Returns the body of a successful response, and throws the error of any other. */
    public byte[] postForBytes(String path, String json, Duration timeout) {
        HttpResponse<byte[]> response = sendForBytes(createPost(path, json, timeout));
        if (response.statusCode() != 200) {
            decodeResponse(response).requireSuccess();
        }
        return response.body();
    }

    private AdminResponse sendGet(String path) {
        return sendRequest(HttpRequest.newBuilder(baseUri.resolve(path)).timeout(GET_TIMEOUT));
    }

    /** Like {@link #post}, after a check of the node's identity. */
    public AdminResponse postCommand(String path, String json) {
        if (expectedIdentity != null) {
            var _ = getStatus();
        }
        return post(path, json);
    }

    private HttpRequest.Builder createPost(String path, String json, Duration timeout) {
        return HttpRequest.newBuilder(baseUri.resolve(path))
                .timeout(timeout)
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(json));
    }

    private static AdminResponse decodeResponse(HttpResponse<byte[]> response) {
        return new AdminResponse(response.statusCode(), new String(response.body(), StandardCharsets.UTF_8));
    }

    private static HttpClient createHttpClient(Optional<SSLContext> tlsContext) {
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY);
        tlsContext.ifPresent(builder::sslContext);
        return builder.build();
    }

    private AdminResponse sendRequest(HttpRequest.Builder builder) {
        return decodeResponse(sendForBytes(builder));
    }

    private HttpResponse<byte[]> sendForBytes(HttpRequest.Builder builder) {
        if (credentials.token() != null) {
            builder.header("Authorization", "Bearer " + credentials.token());
        }
        HttpRequest request = builder.build();
        HttpClient client = HTTP_CLIENTS.getUnchecked(Optional.ofNullable(credentials.tlsContext()));
        CompletableFuture<HttpResponse<byte[]>> response = CONNECTION_LIMITER.startRequest(
                baseUri.getAuthority(), () -> client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()));
        try {
            return waitForResponse(response, request.timeout().orElseThrow());
        } catch (ExecutionException | TimeoutException e) {
            String reason = e.getCause() == null ? "request timed out" : describeFailure(e.getCause());
            throw new AdminException(
                    AdminException.UNREACHABLE, "no HTTP response from " + request.uri() + " (" + reason + ")", true);
        } catch (InterruptedException e) {
            throw ClusterException.fromInterrupt(e);
        } finally {
            if (!response.isDone()) {
                response.cancel(true);
            }
        }
    }

    /** Applies {@code timeout} to the whole response, whereas the timeout of an {@link HttpRequest} ends at the headers. */
    private HttpResponse<byte[]> waitForResponse(CompletableFuture<HttpResponse<byte[]>> response, Duration timeout)
            throws ExecutionException, InterruptedException, TimeoutException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (deadlineNanos - System.nanoTime() > IDLE_TIMEOUT.toNanos()) {
            try {
                return response.get(IDLE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
            } catch (TimeoutException _) {
                // Throws if the node has frozen during the command.
                var _ = sendRequest(
                        HttpRequest.newBuilder(baseUri.resolve("/health")).timeout(IDLE_TIMEOUT));
            }
        }
        return response.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    private static String describeFailure(Throwable error) {
        return switch (Throwables.getRootCause(error)) {
            case CertificateExpiredException cause -> "its certificate has expired: " + cause.getMessage();
            case CertificateNotYetValidException cause -> "its certificate is not valid yet: " + cause.getMessage();
            default -> error instanceof ConnectException ? "connection failed" : String.valueOf(error.getMessage());
        };
    }
}
