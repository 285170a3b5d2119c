package io.relaymem.cluster;

import io.relaymem.consensus.request.MigrationStep;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;

/** A blocking client for the HTTP port of one node. It never retries a POST request. */
public final class AdminClient implements MigrationTarget {
    private static final Duration GET_TIMEOUT = Duration.ofSeconds(3);

    /** Longer than the time that a node gives a migration step. */
    private static final Duration POST_TIMEOUT = Duration.ofSeconds(20);

    private static final HttpClient HTTP_CLIENT = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    private final URI baseUri;

    public AdminClient(String host, int httpPort) {
        try {
            baseUri = new URI("http", null, host, httpPort, "/", null, null);
        } catch (URISyntaxException e) {
            throw new ClusterException("host is invalid: '" + host + "'", e);
        }
    }

    public NodeStatus getStatus() {
        return NodeStatus.fromJson(get("/v1/status").requireSuccess());
    }

    /** Returns the status, or nothing if the node does not answer. */
    public Optional<NodeStatus> findStatus() {
        try {
            return Optional.of(getStatus());
        } catch (AdminException e) {
            return Optional.empty();
        }
    }

    @Override
    public NodeStatus migrate(MigrationStep step) {
        return NodeStatus.fromJson(post("/v1/migration/" + step.name().toLowerCase(Locale.ROOT), "{}")
                .requireSuccess());
    }

    @Override
    public DigestReport checkDigests() {
        return new DigestReport(post("/v1/migration/check", "{}").requireSuccess());
    }

    /** Makes the node count in quorums with the data that it has, which can lose acknowledged writes. */
    public NodeStatus declareCurrent() {
        return NodeStatus.fromJson(post("/v1/recovery/declare-current", "{\"accept_data_loss\":true}")
                .requireSuccess());
    }

    public AdminResponse get(String path) {
        return sendRequest(HttpRequest.newBuilder(baseUri.resolve(path))
                .timeout(GET_TIMEOUT)
                .build());
    }

    public AdminResponse post(String path, String json) {
        return sendRequest(HttpRequest.newBuilder(baseUri.resolve(path))
                .timeout(POST_TIMEOUT)
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(json))
                .build());
    }

    private static AdminResponse sendRequest(HttpRequest request) {
        try {
            HttpResponse<String> response = HTTP_CLIENT.send(request, HttpResponse.BodyHandlers.ofString());
            return new AdminResponse(response.statusCode(), response.body());
        } catch (IOException e) {
            String reason = e instanceof ConnectException ? "connection failed" : e.getMessage();
            throw new AdminException(
                    AdminException.UNREACHABLE, "no HTTP response from " + request.uri() + " (" + reason + ")", true);
        } catch (InterruptedException e) {
            throw ClusterException.fromInterrupt(e);
        }
    }
}
