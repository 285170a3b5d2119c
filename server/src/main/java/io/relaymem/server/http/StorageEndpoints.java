package io.relaymem.server.http;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.primitives.Longs;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.api.parse.CommandParameters;
import io.relaymem.api.parse.RequestErrors;
import io.relaymem.config.NodeConfig;
import io.relaymem.consensus.request.CompactionOutcome;
import io.relaymem.consensus.request.MigrationOutcome;
import io.relaymem.consensus.request.StorageCommands;
import io.relaymem.engine.move.SlotTable;
import io.relaymem.server.config.OwnedSlots;
import io.relaymem.server.request.PreallocatedErrors;
import io.relaymem.server.request.ReplicaGateway;
import io.relaymem.server.security.TokenStore;
import io.relaymem.server.status.StatusJson;
import io.relaymem.server.status.StatusSource;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The operator endpoints that compact this node's files and read a backup from it. */
final class StorageEndpoints {
    /** The flag that skips the log entry through which the node first catches up, and so needs no quorum. */
    private static final String LOCAL = "local";

    private static final int MAX_CONCURRENT_READS = 8;
    private static final String BINARY_HEADERS = "Content-Type: application/octet-stream\r\n";
    private static final Map<String, CommandParameters.Type> READ_PARAMETERS =
            Map.of("snapshot_id", CommandParameters.Type.STRING, "offset", CommandParameters.Type.INTEGER);

    private final StatusSource statusSource;
    private final ReplicaGateway replica;
    private final @Nullable TokenStore tokens;

    // Confined to the replica's loop.
    private int readCount;

    StorageEndpoints(StatusSource statusSource, ReplicaGateway replica, @Nullable TokenStore tokens) {
        this.statusSource = statusSource;
        this.replica = replica;
        this.tokens = tokens;
    }

    Map<String, BiConsumer<HttpExchange, byte[]>> getPostHandlers() {
        return Map.of(
                "/v1/compact",
                        (exchange, body) ->
                                runCommand(exchange, body, replica::prepareCompaction, StorageCommands::compactFiles),
                "/v1/backup/begin",
                        (exchange, body) ->
                                runCommand(exchange, body, replica::checkDigests, StorageCommands::beginBackup),
                "/v1/backup/read", this::handleRead);
    }

    /** The digest check is a log entry, so once it is applied, so is every write acknowledged before the request. */
    private void runCommand(
            HttpExchange exchange,
            byte[] body,
            Consumer<Consumer<MigrationOutcome>> digestCheck,
            BiConsumer<StorageCommands, Consumer<CompactionOutcome>> command) {
        boolean isLocal = CommandParameters.parseFlag(body, LOCAL);
        Consumer<MigrationOutcome.@Nullable Checked> start = digests -> command.accept(
                replica.getStorageCommands(),
                outcome -> exchange.getLoop().execute(() -> sendOutcome(exchange, outcome, digests)));
        replica.getLoop().execute(() -> {
            if (isLocal) {
                start.accept(null);
                return;
            }
            digestCheck.accept(outcome -> {
                if (outcome instanceof MigrationOutcome.Unavailable unavailable) {
                    sendErrorLater(
                            exchange, PreallocatedErrors.createError(unavailable.refusal(), unavailable.reason()));
                } else {
                    start.accept((MigrationOutcome.Checked) outcome);
                }
            });
        });
    }

    private void sendOutcome(
            HttpExchange exchange, CompactionOutcome outcome, MigrationOutcome.@Nullable Checked digests) {
        switch (outcome) {
            case CompactionOutcome.Done done -> {
                SlotTable table = replica.getEngine().getSlotTable();
                if (table.ownershipIndex() > done.index()) {
                    exchange.sendError(new RequestException(
                            ErrorCode.REPLICA_BEHIND,
                            "slots moved while the snapshot was written; repeat the request"));
                } else {
                    exchange.sendJson(200, renderResult(done, table, digests));
                }
            }
            case CompactionOutcome.Failed(String reason) ->
                exchange.sendError(new RequestException(ErrorCode.OVERLOADED, reason + "; see the node's log"));
        }
    }

    private String renderResult(
            CompactionOutcome.Done done, SlotTable table, MigrationOutcome.@Nullable Checked digests) {
        NodeConfig config = statusSource.getConfig();
        ObjectNode result = JsonNodeFactory.instance
                .objectNode()
                .put("node", config.nodeId())
                .put("index", done.index())
                .put("cluster_id", config.clusterId().toString())
                .put("cluster", config.clusterName())
                .put("slots", OwnedSlots.formatSlots(config, table))
                .put("dimension", config.settings().dimension())
                .put("max_memory_bytes", replica.getEngine().getStatistics().maxMemoryBytes())
                // A string, because many JSON libraries round 64-bit integers.
                .put("snapshot_id", Long.toString(done.snapshotId()))
                .put("snapshot_bytes", done.snapshotBytes())
                .put("snapshot_metadata", done.metadata());
        if (tokens != null) {
            result.put("revoked_tokens", tokens.getRevocations().encode());
        }
        if (digests != null) {
            result.putRawValue("digests", new RawValue(StatusJson.renderDigests(digests)));
        }
        return result.toString();
    }

    private void handleRead(HttpExchange exchange, byte[] body) {
        CommandParameters parameters = CommandParameters.parseBody(body, READ_PARAMETERS);
        Long snapshotId = Longs.tryParse(parameters.requireString("snapshot_id"));
        if (snapshotId == null) {
            throw RequestErrors.createInvalid("snapshot_id must be the value that /v1/backup/begin returned");
        }
        long offset = parameters.requireLong("offset");
        replica.getLoop().execute(() -> readChunk(exchange, snapshotId, offset));
    }

    private void readChunk(HttpExchange exchange, long snapshotId, long offset) {
        if (readCount >= MAX_CONCURRENT_READS) {
            sendErrorLater(
                    exchange,
                    new RequestException(ErrorCode.OVERLOADED, MAX_CONCURRENT_READS + " backup reads are in progress"));
            return;
        }
        readCount++;
        replica.getStorageCommands().readBackup(snapshotId, offset, chunk -> {
            readCount--;
            if (chunk == null) {
                sendErrorLater(
                        exchange,
                        new RequestException(
                                ErrorCode.NOT_FOUND,
                                "snapshot_id %d was replaced or has no offset %d, or this node is quarantined (see its status); begin the backup again"
                                        .formatted(snapshotId, offset)));
            } else {
                exchange.getLoop().execute(() -> exchange.sendBytes(BINARY_HEADERS, chunk));
            }
        });
    }

    private static void sendErrorLater(HttpExchange exchange, RequestException error) {
        exchange.getLoop().execute(() -> exchange.sendError(error));
    }
}
