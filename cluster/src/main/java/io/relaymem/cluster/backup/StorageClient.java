package io.relaymem.cluster.backup;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.AdminClient;
import io.relaymem.admin.AdminResponse;
import io.relaymem.admin.DigestReport;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.server.security.Revocations;
import io.relaymem.storage.snapshot.BackupFile;
import io.relaymem.storage.snapshot.BackupHeader;
import io.relaymem.storage.snapshot.BackupOwner;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Compacts one node's files, or takes a backup from it.
 *
 * @param local whether the node uses the state that it has, without first catching up through a quorum
 */
public record StorageClient(AdminClient admin, boolean local) implements BackupSource {
    /** Covers a compaction in progress and the requested one, on a large node with a slow disk. */
    private static final Duration COMPACTION_TIMEOUT = Duration.ofHours(1);

    private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

    /** A written backup, and the comparison of the nodes' states just before it; null if it was local. */
    public record Backup(BackupHeader header, @Nullable DigestReport digests) {}

    /** Returns the snapshot that has replaced the node's earlier files. */
    public SnapshotDescriptor compactFiles() {
        return parseSnapshot(runCommand("/v1/compact"));
    }

    @Override
    public Backup createBackup(BackupFile file) {
        file.requireWritable();
        JsonNode result = runCommand("/v1/backup/begin");
        DigestReport digests = result.has("digests") ? new DigestReport(result.get("digests")) : null;
        if (digests != null) {
            requireUndisputedSource(result.path("node").asInt(), digests);
        }
        BackupHeader header = new BackupHeader(
                UUID.fromString(result.path("cluster_id").asText()),
                result.path("dimension").asInt(),
                result.path("max_memory_bytes").asLong(),
                parseSnapshot(result),
                result.has("slots")
                        ? new BackupOwner(
                                result.path("cluster").asText(),
                                result.path("slots").asText())
                        : null,
                parseRevocations(result).fingerprints().asList());
        file.writeBackup(header, offset -> readChunk(header.snapshot().id(), offset));
        return new Backup(header, digests);
    }

    private JsonNode runCommand(String path) {
        // Fails within seconds if the node is paused or unreachable.
        admin.getStatus();
        byte[] body = admin.postForBytes(path, "{\"local\":" + local + "}", COMPACTION_TIMEOUT);
        return new AdminResponse(200, new String(body, StandardCharsets.UTF_8)).parseJson();
    }

    private byte[] readChunk(long snapshotId, long offset) {
        String request = "{\"snapshot_id\":\"" + snapshotId + "\",\"offset\":" + offset + "}";
        return admin.postForBytes("/v1/backup/read", request, READ_TIMEOUT);
    }

    private static Revocations parseRevocations(JsonNode result) {
        return Revocations.decode(ByteBuffer.wrap(
                Base64.getDecoder().decode(result.path("revoked_tokens").asText())));
    }

    /** If all nodes that reported are unresolved, none is a better source, so any is accepted. */
    private static void requireUndisputedSource(int nodeId, DigestReport digests) {
        Optional<Integer> alternativeNodeId = digests.findUndisputedNode();
        if (digests.isUnresolved(nodeId) && alternativeNodeId.isPresent()) {
            throw new DifferingSourceException(nodeId, alternativeNodeId.get());
        }
    }

    private static SnapshotDescriptor parseSnapshot(JsonNode result) {
        byte[] metadata =
                Base64.getDecoder().decode(result.path("snapshot_metadata").asText());
        return new SnapshotDescriptor(
                result.path("snapshot_id").asLong(),
                result.path("snapshot_bytes").asLong(),
                SnapshotMetadata.decode(ByteBuffer.wrap(metadata).order(ByteOrder.LITTLE_ENDIAN)));
    }
}
