package io.relaymem.server.move;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.api.parse.RequestErrors;
import io.relaymem.config.ConfigException;
import io.relaymem.config.FleetNode;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.RecordFiles;
import io.relaymem.config.SlotRange;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.move.IncomingMove;
import io.relaymem.engine.move.Move;
import io.relaymem.engine.move.MoveCommand;
import io.relaymem.engine.move.MoveStatus;
import io.relaymem.engine.move.OutgoingMove;
import io.relaymem.engine.move.OwnerHint;
import io.relaymem.engine.move.SlotState;
import io.relaymem.engine.move.SlotTable;
import io.relaymem.server.fleet.FleetShard;
import io.relaymem.server.security.TokenEntry;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves one request of an operator to a {@code /v1/slots} endpoint, on a thread that may block. Each is safe to repeat. */
public final class MoveAdmin {
    private static final String TABLE_PATH = "/v1/slots";
    private static final String MOVE_PATH = "/v1/slots/move";
    private static final String ABORT_PATH = "/v1/slots/abort";
    private static final String ADMIT_PATH = "/v1/slots/admit";
    private static final String OWNERS_PATH = "/v1/slots/owners";
    private static final String RETIRE_PATH = "/v1/slots/retire";
    private static final String EXCLUDE_PATH = "/v1/slots/exclude";
    public static final List<String> GET_PATHS = List.of(TABLE_PATH, SlotService.CLAIMS_PATH);
    public static final List<String> POST_PATHS =
            List.of(MOVE_PATH, ABORT_PATH, ADMIT_PATH, OWNERS_PATH, RETIRE_PATH, EXCLUDE_PATH);

    private static final Logger LOGGER = LoggerFactory.getLogger(MoveAdmin.class);
    private static final long DEFAULT_BYTES_PER_SECOND = 64 << 20;
    private static final long FORWARD_TIMEOUT_MS = 8_000;
    private static final long ADMIT_TIMEOUT_MS = 4_000;

    /** An HTTP status with its JSON body. */
    public record Reply(int status, String json) {}

    private final SlotService service;
    private final ReplicaCalls calls;
    private final NodeConfig config;
    private final @Nullable String token;

    /** {@code token} is the operator's, with which this node asks its leader and the target. */
    public MoveAdmin(SlotService service, @Nullable String token) {
        this.service = service;
        this.calls = new ReplicaCalls(service);
        this.config = service.getReplica().getConfig();
        this.token = token;
    }

    /** Throws {@link RequestException}. A follower passes the request to its leader, and reads the table itself if that fails. */
    public Reply handleRequest(String path, byte[] body) {
        if (path.equals(SlotService.CLAIMS_PATH)) {
            SlotClaims claims = calls.readAfterBarrier(
                    context -> SlotClaims.fromTable(context.getInitializedTable(), context.isUnconfirmed()));
            return new Reply(200, RecordFiles.formatRecord(claims));
        }
        int leader = service.getReplica().getView().leader();
        if (leader != ClusterView.NO_NODE && leader != config.nodeId()) {
            FleetNode node = FleetNode.fromAddress(config.getNode(leader));
            if (!path.equals(TABLE_PATH)) {
                return sendRequest(node, new ClusterClient.Request(path, token, body, FORWARD_TIMEOUT_MS));
            }
            try {
                return sendRequest(node, new ClusterClient.Request(path, token, null, ADMIT_TIMEOUT_MS / 4));
            } catch (RequestException _) {
                return describeTable();
            }
        }
        try {
            return switch (path) {
                case MOVE_PATH -> startMove(parseBody(body, MoveRequests.Start.class));
                case ABORT_PATH -> abortMove(parseBody(body, MoveRequests.Abort.class));
                case ADMIT_PATH -> admitSource(parseBody(body, MoveRequests.Admit.class));
                case OWNERS_PATH -> setOwners(parseBody(body, MoveRequests.Owners.class));
                case RETIRE_PATH -> retireCluster(parseBody(body, MoveRequests.Retire.class));
                case EXCLUDE_PATH -> excludeTarget(parseBody(body, MoveRequests.Exclude.class));
                default -> describeTable();
            };
        } catch (ConfigException e) {
            throw RequestErrors.createInvalid(String.valueOf(e.getMessage()));
        }
    }

    private Reply describeTable() {
        SlotTable table = calls.readTable();
        SlotMover.Progress progress = calls.readProgress();
        String error = progress.problem() == null ? null : service.getSender().getLastError();
        return new Reply(
                200,
                SlotsJson.renderTable(
                        table,
                        getEngine().getAppliedIndex(),
                        getEngine(),
                        error == null
                                ? progress
                                : new SlotMover.Progress(progress.copiedBytes(), progress.problem() + ": " + error),
                        service.getRestoreState().isUnconfirmed()));
    }

    private Reply startMove(MoveRequests.Start request) {
        service.getReplica().requireClusterVersion(2, "a slot move");
        SlotTable table = readConfirmedTable();
        BitSet slots = SlotRange.toBitSet(request.slots());
        OutgoingMove outgoing = table.outgoing();
        boolean isRecorded = outgoing != null
                && outgoing.move().slots().equals(slots)
                && outgoing.move().target().equals(request.to());
        if (outgoing != null && !isRecorded) {
            throw createBlocked("is still moving the slots %s to %s"
                    .formatted(
                            formatSlots(outgoing.move().slots()),
                            outgoing.move().target()));
        }
        Reply reply = requestAdmission(request, slots, isRecorded);
        if (reply.status != 200 || isRecorded) {
            return reply.status == 200 ? describeTable() : reply;
        }
        MoveRequests.Admission admission = parseBody(reply.json.getBytes(UTF_8), MoveRequests.Admission.class);
        if (admission.isOwner() && !table.getOwnedSlots().intersects(slots)) {
            return describeTable();
        }
        requireMovable(table, slots, admission);
        long version = 1 + Math.max(admission.highestVersion(), table.entries().getHighestVersion());
        Move move = new Move(service.createMoveId(), version, config.clusterName(), request.to(), slots);
        LOGGER.info("An operator moves the slots {} to {}", formatSlots(slots), request.to());
        long rate = Objects.requireNonNullElse(request.maxBytesPerSecond(), DEFAULT_BYTES_PER_SECOND);
        MoveStatus status = calls.commitCommand(new MoveCommand.Start(move, rate));
        if (status == MoveStatus.RETIRED) {
            throw createBlocked("moves no slots to %s, which is being removed".formatted(request.to()));
        } else if (status != MoveStatus.OK) {
            throw new RequestException(
                    ErrorCode.REPLICA_BEHIND,
                    "another change of the slots committed first; the request is safe to repeat");
        }
        return describeTable();
    }

    private SlotTable readConfirmedTable() {
        if (calls.readAfterBarrier(MoveContext::isUnconfirmed)) {
            throw createBlocked("was restored, and is asking the other clusters who owns its slots");
        }
        return calls.readTable();
    }

    private void requireMovable(SlotTable table, BitSet slots, MoveRequests.Admission admission) {
        BitSet foreignSlots = (BitSet) slots.clone();
        foreignSlots.andNot(table.getOwnedSlots());
        if (!foreignSlots.isEmpty()) {
            throw createBlocked("does not own the slots " + formatSlots(foreignSlots));
        }
        if (admission.isOwner()) {
            throw createBlocked("and the target both own the slots, as after a restore from an outdated backup");
        }
        // In a cycle of moves, each cluster's index would keep jumping above the other's.
        if (!table.incoming().isEmpty()) {
            throw createBlocked("is still receiving slots from "
                    + table.incoming().getFirst().move().source());
        }
    }

    private Reply requestAdmission(MoveRequests.Start request, BitSet slots, boolean isRecorded) {
        service.getFleet().reloadFile();
        CompletableFuture<FleetShard> target = service.getFleet().findCluster(request.to());
        if (target == null) {
            throw RequestErrors.createInvalid("to must name another cluster in the fleet file of this node, got "
                    + RequestErrors.quoteValue(request.to()));
        }
        service.getSender().forgetDestination(request.to());
        MoveRequests.Admit admit = new MoveRequests.Admit(
                config.clusterName(),
                request.to(),
                TokenEntry.hashToken(MoveKeys.deriveKey(config.secretFile(), request.to())),
                request.slots(),
                estimateCountedBytes(slots),
                describeVectorFormat(),
                isRecorded);
        byte[] body = RecordFiles.formatRecord(admit).getBytes(UTF_8);
        return sendRequest(
                target.join().getMaster(), new ClusterClient.Request(ADMIT_PATH, token, body, ADMIT_TIMEOUT_MS));
    }

    /** Gives the slots their share of what max-memory counts besides the records, such as the namespaces' overhead. */
    private long estimateCountedBytes(BitSet slots) {
        long allBytes = getEngine().estimateSlotBytes(SlotRange.toBitSet(List.of(SlotRange.ALL)));
        double share = (double) getEngine().estimateSlotBytes(slots) / Math.max(1, allBytes);
        return Math.round(share * (double) getEngine().getStatistics().logicalBytes());
    }

    private Reply admitSource(MoveRequests.Admit request) {
        var _ = service.getFleet();
        if (!request.to().equals(config.clusterName())) {
            throw createBlocked("answers at an address that the source's fleet file gives to " + request.to());
        }
        SlotTable table = request.isRecorded() ? calls.readTable() : readConfirmedTable();
        BitSet slots = SlotRange.toBitSet(request.slots());
        boolean isOwner = table.entries().matchesAll(slots, entry -> entry.state() == SlotState.OWNED);
        if (!request.isRecorded() && !isOwner) {
            requireCapacity(table, slots, request);
        }
        var _ = calls.commitCommand(new MoveCommand.Admit(new SlotTable.SourceKey(request.from(), request.keyHash())));
        return new Reply(
                200,
                RecordFiles.formatRecord(
                        new MoveRequests.Admission(table.entries().getHighestVersion(), isOwner)));
    }

    private void requireCapacity(SlotTable table, BitSet slots, MoveRequests.Admit request) {
        if (table.isRetired()) {
            throw createBlocked("is being removed");
        }
        if (!request.vectorFormat().equals(describeVectorFormat())) {
            throw createBlocked("stores %s, but %s stores %s"
                    .formatted(describeVectorFormat(), request.from(), request.vectorFormat()));
        }
        if (table.getOwnedSlots().intersects(slots)) {
            throw createBlocked("already owns some of the slots " + formatSlots(slots));
        }
        if (table.outgoing() != null) {
            throw createBlocked(
                    "is still moving slots to " + table.outgoing().move().target());
        }
        // An abandoned copy of these slots is deleted before the new one begins.
        long freeBytes =
                service.getParts().receiver().computeFreeBytes() + getEngine().estimateSlotBytes(slots);
        if (request.bytes() > freeBytes) {
            throw new RequestException(
                    ErrorCode.MEMORY_FULL,
                    "the slots hold %d bytes, but max-memory of cluster %s leaves %d; raise it or move fewer slots"
                            .formatted(request.bytes(), config.clusterName(), Math.max(0, freeBytes)));
        }
    }

    private Reply abortMove(MoveRequests.Abort request) {
        SlotTable table = calls.readTable();
        Set<String> skippedNames = Objects.requireNonNullElse(request.skip(), Set.of());
        if (request.from() == null) {
            calls.skipClusters(skippedNames, Boolean.TRUE.equals(request.acceptDataLoss()));
        }
        for (IncomingMove incoming : table.incoming()) {
            if (incoming.move().source().equals(request.from())) {
                var _ = calls.commitCommand(new MoveCommand.Abort(incoming.move()));
            }
        }
        OutgoingMove outgoing = table.outgoing();
        if (request.from() == null
                && outgoing != null
                && outgoing.seal() != null
                && !skippedNames.contains(outgoing.move().target())) {
            renewAdmission(outgoing.move());
        }
        // A new leader may record another attempt between the two steps.
        while (request.from() == null
                && table.outgoing() != null
                && calls.commitCommand(new MoveCommand.RequestAbort(
                                table.outgoing().move().version()))
                        != MoveStatus.OK) {
            table = calls.readTable();
        }
        return describeTable();
    }

    /** Only the target can end a seal, and after a restore of either cluster it no longer knows the source's key. */
    private void renewAdmission(Move move) {
        MoveRequests.Start request = new MoveRequests.Start(SlotRange.fromBitSet(move.slots()), move.target(), null);
        try {
            var _ = requestAdmission(request, move.slots(), /* isRecorded= */ true);
        } catch (RequestException e) {
            LOGGER.warn("Cannot renew the key of the move to {}: {}", move.target(), e.getMessage());
        }
    }

    private Reply setOwners(MoveRequests.Owners request) {
        service.getFleet().reloadFile();
        SlotTable table = calls.readTable();
        for (MoveRequests.Owner range : request.ranges()) {
            BitSet slots = SlotRange.toBitSet(List.of(range.slots()));
            boolean isKnown = table.entries()
                    .matchesAll(
                            slots,
                            entry -> range.version()
                                    <= (entry.state() == SlotState.OWNED
                                            ? entry.version()
                                            : entry.owner().version()));
            MoveCommand command = new MoveCommand.SetOwner(
                    slots,
                    new OwnerHint(range.owner(), range.version()),
                    Boolean.TRUE.equals(request.acceptDataLoss()));
            MoveStatus status = isKnown ? MoveStatus.OK : calls.commitCommand(command);
            if (status == MoveStatus.BUSY) {
                throw createBlocked("is moving or deleting some of the slots " + range.slots());
            } else if (status != MoveStatus.OK) {
                throw createBlocked(
                        ("has an earlier version of the slots %s with another owner than %s, as after a restore."
                                        + " With accept_data_loss, it deletes their memories, or takes the slots without any")
                                .formatted(range.slots(), range.owner()));
            }
        }
        return describeTable();
    }

    private Reply retireCluster(MoveRequests.Retire request) {
        if (!request.cluster().equals(config.clusterName())) {
            throw RequestErrors.createInvalid("cluster must be this cluster's name, %s, got %s"
                    .formatted(config.clusterName(), RequestErrors.quoteValue(request.cluster())));
        }
        if (calls.commitCommand(new MoveCommand.Retire()) != MoveStatus.OK) {
            throw createBlocked("owns or is receiving slots");
        }
        return describeTable();
    }

    private Reply excludeTarget(MoveRequests.Exclude request) {
        var _ = calls.commitCommand(new MoveCommand.ExcludeTarget(request.target()));
        return describeTable();
    }

    private String describeVectorFormat() {
        return "%s vectors of %d dimensions"
                .formatted(
                        getEngine().getSettings().getWriteVectorType(),
                        config.settings().dimension());
    }

    private Reply sendRequest(FleetNode node, ClusterClient.Request request) {
        try {
            ClusterClient.Response response =
                    service.getClient().sendRequest(node, request).join();
            return new Reply(response.status(), response.body().strip());
        } catch (CompletionException e) {
            throw new RequestException(
                    ErrorCode.NO_LEADER,
                    "no answer from %s: %s; the request is safe to repeat"
                            .formatted(node.formatHttpAddress(), e.getCause()));
        }
    }

    private MemoryEngine getEngine() {
        return service.getParts().context().engine();
    }

    private RequestException createBlocked(String reason) {
        return new RequestException(ErrorCode.MIGRATION_BLOCKED, "cluster " + config.clusterName() + " " + reason);
    }

    private static String formatSlots(BitSet slots) {
        return SlotRange.formatSlots(SlotRange.fromBitSet(slots));
    }

    private static <T> T parseBody(byte[] body, Class<T> type) {
        return RecordFiles.parseRecord("the request body", body.length == 0 ? "{}".getBytes(UTF_8) : body, type);
    }
}
