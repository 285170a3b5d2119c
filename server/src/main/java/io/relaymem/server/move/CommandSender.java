package io.relaymem.server.move;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.config.ConfigException;
import io.relaymem.config.FleetNode;
import io.relaymem.config.RecordFiles;
import io.relaymem.engine.move.MoveStatus;
import io.relaymem.server.fleet.FleetRouter;
import io.relaymem.server.fleet.FleetShard;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Sends move commands and queries to the leaders of other clusters. Any thread may use it. */
final class CommandSender {
    /** Above the target's own timeout for a commit. */
    private static final long TIMEOUT_MS = 2_500;

    private record Destination(FleetNode node, String key) {}

    private final FleetRouter fleet;
    private final ClusterClient client;
    private final Path secretFile;

    /** A destination stays until a request to it fails. */
    private final Map<String, CompletableFuture<Destination>> destinations = new ConcurrentHashMap<>();

    private volatile @Nullable String lastError;

    CommandSender(FleetRouter fleet, ClusterClient client, Path secretFile) {
        this.fleet = fleet;
        this.client = client;
        this.secretFile = secretFile;
    }

    /** The result is null if the target gave no answer. It never fails. */
    CompletableFuture<@Nullable MoveStatus> sendCommand(String cluster, byte[] command) {
        CompletableFuture<Destination> destination = destinations.computeIfAbsent(cluster, this::findDestination);
        return destination
                .thenCompose(found -> client.sendRequest(
                        found.node, new ClusterClient.Request(SlotService.IMPORT_PATH, found.key, command, TIMEOUT_MS)))
                .thenApply(CommandSender::parseStatus)
                .handle((status, error) -> {
                    lastError = error == null ? null : String.valueOf(error.getCause());
                    if (error != null) {
                        destinations.remove(cluster, destination);
                    }
                    return status;
                });
    }

    /** Makes the next command read the address and the key again. */
    void forgetDestination(String cluster) {
        destinations.remove(cluster);
    }

    /** The result fails unless {@code cluster} answers. */
    CompletableFuture<SlotClaims> fetchClaims(String cluster) {
        return findDestination(cluster)
                .thenCompose(found -> client.sendRequest(
                        found.node, new ClusterClient.Request(SlotService.CLAIMS_PATH, null, null, TIMEOUT_MS)))
                .thenApply(response -> parseClaims(cluster, response));
    }

    /** Returns why the latest command got no answer, or null if it got one. */
    @Nullable
    String getLastError() {
        return lastError;
    }

    private CompletableFuture<Destination> findDestination(String cluster) {
        CompletableFuture<FleetShard> shard = fleet.findCluster(cluster);
        return shard == null
                ? CompletableFuture.failedFuture(new ConfigException("the fleet file has no cluster " + cluster))
                : shard.thenApplyAsync(
                        found -> new Destination(found.getMaster(), MoveKeys.deriveKey(secretFile, cluster)),
                        Thread::startVirtualThread);
    }

    private static SlotClaims parseClaims(String cluster, ClusterClient.Response response) {
        // Release 1da26b19 lacks the endpoint, and takes part in no move.
        if (response.status() == 401 || response.status() == 404) {
            return new SlotClaims(cluster, List.of());
        }
        SlotClaims claims = RecordFiles.parseRecord(
                "the claims of " + cluster, readBody(response).getBytes(UTF_8), SlotClaims.class);
        if (!claims.cluster().equals(cluster)) {
            throw new IllegalStateException(claims.cluster() + " answers at an address of " + cluster);
        }
        return claims;
    }

    private static MoveStatus parseStatus(ClusterClient.Response response) {
        return MoveStatus.valueOf(readBody(response));
    }

    private static String readBody(ClusterClient.Response response) {
        if (response.status() != 200) {
            throw new IllegalStateException(
                    "HTTP status " + response.status() + ": " + response.body().strip());
        }
        return response.body().strip();
    }
}
