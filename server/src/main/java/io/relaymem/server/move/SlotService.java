package io.relaymem.server.move;

import io.netty.handler.ssl.ClientAuth;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.api.parse.RequestErrors;
import io.relaymem.config.ConfigException;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.SlotRange;
import io.relaymem.consensus.Replica;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.move.Move;
import io.relaymem.engine.move.MoveCommand;
import io.relaymem.engine.move.MoveStatus;
import io.relaymem.engine.move.SlotEntries;
import io.relaymem.engine.move.SlotTable;
import io.relaymem.server.clock.MonotonicClock;
import io.relaymem.server.fleet.FleetRouter;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.loop.WorkerPool;
import io.relaymem.server.request.PreallocatedErrors;
import io.relaymem.server.request.ReplicaGateway;
import io.relaymem.server.security.NodeTls;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a node's {@link SlotMover} and {@link MoveReceiver} on real threads and sockets, which it starts at the first move. */
public final class SlotService implements MovePorts {
    /** The endpoint at which a target receives commands. It takes a {@link MoveKeys key} instead of a token. */
    public static final String IMPORT_PATH = "/v1/slots/import";

    /** The endpoint at which a restored cluster, which has no token, reads the {@link SlotClaims}. */
    public static final String CLAIMS_PATH = "/v1/slots/claims";

    private static final Logger LOGGER = LoggerFactory.getLogger(SlotService.class);

    /** What exists once the node has loaded its data. */
    record Parts(MoveContext context, SlotMover mover, MoveReceiver receiver) {}

    private final ReplicaGateway replica;
    private final Consumer<Throwable> onFatalError;
    private final WorkerPool readers;
    private volatile @Nullable Parts parts;
    private volatile @Nullable FleetRouter fleet;
    private @Nullable ClusterClient client;
    private volatile @Nullable CommandSender sender;
    private volatile RestoreState restoreState = RestoreState.NONE;

    /** A cluster that was restored and used before its upgrade keeps serving while it confirms its slots. */
    private boolean hasServedAtVersion1;

    private boolean isWarm;
    private SlotEntries reportedEntries = SlotTable.UNINITIALIZED.entries();

    public SlotService(ReplicaGateway replica, Consumer<Throwable> onFatalError) {
        this.replica = replica;
        this.onFatalError = onFatalError;
        this.readers = new WorkerPool("slot-export", 1, onFatalError);
    }

    /** Runs on the replica's thread, before the first {@link #poll}. */
    public void attachReplica(Replica loaded, MemoryEngine engine) {
        NodeConfig config = replica.getConfig();
        MoveCommand.Initialize initialization =
                new MoveCommand.Initialize(config.clusterName(), SlotRange.toBitSet(config.listSlots()));
        MoveContext context =
                new MoveContext(config.nodeId(), initialization, loaded, engine, this, MoveLimits.DEFAULT);
        parts = new Parts(context, new SlotMover(context), new MoveReceiver(context));
        if (fleet != null) {
            updateRestoreState(getParts(), getFleet());
        }
    }

    public void setFleet(@Nullable FleetRouter router) {
        fleet = router;
    }

    /** Returns null until the node has loaded its data. Any thread may call this. */
    public @Nullable SlotTable findTable() {
        Parts loaded = parts;
        return loaded == null ? null : loaded.context.getTable();
    }

    /** Must follow each poll of the replica. */
    @SuppressWarnings("ReferenceEquality") // Unchanged entries are the same instance.
    public void poll() {
        Parts loaded = parts;
        FleetRouter router = fleet;
        if (loaded == null || router == null) {
            return;
        }
        loaded.mover.poll();
        updateRestoreState(loaded, router);
        if (loaded.context.getTable().entries() != reportedEntries) {
            reportedEntries = loaded.context.getTable().entries();
            router.onSlotsChanged();
            SlotTable table = loaded.context.getTable();
            if (!isWarm && (table.outgoing() != null || !table.incoming().isEmpty())) {
                isWarm = true;
                readers.execute(() -> {
                    var _ = MoveWarmup.runMoves();
                    router.refreshShards(Runnable::run, () -> {});
                });
            }
        }
    }

    /** Any thread may call this. */
    public RestoreState getRestoreState() {
        return restoreState;
    }

    private void updateRestoreState(Parts loaded, FleetRouter router) {
        MoveContext context = loaded.context;
        if (context.getBackupIndex() <= 0) {
            return;
        }
        long lastWriteIndex = context.replica().getState().getApplied().getLastWriteIndex();
        hasServedAtVersion1 |=
                context.engine().getSettings().clusterVersion() == 1 && lastWriteIndex > context.getBackupIndex();
        boolean isUnconfirmed = context.isUnconfirmed() && !hasServedAtVersion1;
        RestoreState state = new RestoreState(
                isUnconfirmed,
                isUnconfirmed ? loaded.mover.getProgress().problem() : null,
                lastWriteIndex == context.getTable().confirmationIndex() && !hasServedAtVersion1);
        if (!state.equals(restoreState)) {
            if (state.problem() != null) {
                LOGGER.warn("This restored cluster serves no slot yet: {}", state.problem());
            }
            router.setUnconfirmed(isUnconfirmed);
            restoreState = state;
        }
    }

    /** Throws {@link RequestException} unless an operator has admitted the cluster that {@code key} belongs to. */
    public void checkKey(@Nullable String key) {
        if (key == null || !MoveKeys.isAdmitted(getParts().context.getTable(), key)) {
            throw new RequestException(
                    ErrorCode.UNAUTHENTICATED,
                    "this cluster has not admitted the sender's moves; repeat the request that started the move");
        }
    }

    /** Passes {@code command} to {@link MoveReceiver#receiveCommand}. Any thread may call this. */
    public void receiveCommand(byte[] command, Consumer<@Nullable MoveStatus> callback) {
        MoveReceiver receiver = getParts().receiver;
        scheduleTask(0, () -> receiver.receiveCommand(command, callback));
    }

    /** Stops the threads, and returns whether none reads the engine any more. */
    public boolean stop() {
        boolean isStopped = readers.stop();
        synchronized (this) {
            if (client != null) {
                client.close();
            }
        }
        return isStopped;
    }

    @Override
    public long getNowNanos() {
        return MonotonicClock.getNanos();
    }

    @Override
    public long createMoveId() {
        return new SecureRandom().nextLong(1, Long.MAX_VALUE);
    }

    @Override
    public void scheduleTask(long delayNanos, Runnable task) {
        IoLoop loop = replica.getLoop();
        loop.execute(
                delayNanos == 0
                        ? task
                        : () -> {
                            var _ = loop.getEventLoop()
                                    .schedule(() -> loop.runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
                        });
    }

    @Override
    public void reportStep(Move move, String description) {
        LOGGER.info("The move to {} with version {}: {}", move.target(), move.version(), description);
    }

    @Override
    public void runInBackground(Runnable task) {
        readers.execute(task);
    }

    @Override
    public List<String> listOtherClusters() {
        return getFleet().listOtherNames();
    }

    @Override
    public void fetchClaims(String cluster, Consumer<@Nullable SlotClaims> callback) {
        var _ = CompletableFuture.supplyAsync(this::getSender, Thread::startVirtualThread)
                .thenCompose(created -> created.fetchClaims(cluster))
                .whenComplete((claims, _) -> scheduleTask(0, () -> callback.accept(claims)));
    }

    /** The first call loads classes and TLS files, so it must not run on the replica's thread. */
    @Override
    public void sendCommand(String cluster, byte[] command, Consumer<@Nullable MoveStatus> callback) {
        Executor executor = sender == null ? readers : Runnable::run;
        executor.execute(() -> {
            Consumer<@Nullable MoveStatus> answer = status -> scheduleTask(0, () -> callback.accept(status));
            try {
                var _ = getSender().sendCommand(cluster, command).thenAccept(answer);
            } catch (ConfigException _) {
                // The TLS files are being replaced. The node's status reports it if they stay unusable.
                answer.accept(null);
            }
        });
    }

    ReplicaGateway getReplica() {
        return replica;
    }

    Parts getParts() {
        Parts loaded = parts;
        if (loaded == null) {
            throw PreallocatedErrors.LOADING;
        }
        return loaded;
    }

    FleetRouter getFleet() {
        FleetRouter router = fleet;
        if (router == null) {
            throw RequestErrors.createInvalid("this cluster is not part of a fleet, so it has no slots to move");
        }
        return router;
    }

    synchronized ClusterClient getClient() {
        if (client == null) {
            NodeConfig config = replica.getConfig();
            client = new ClusterClient(NodeTls.loadIfConfigured(config, ClientAuth.NONE), onFatalError);
        }
        return client;
    }

    CommandSender getSender() {
        CommandSender existing = sender;
        return existing != null ? existing : createSender();
    }

    private synchronized CommandSender createSender() {
        if (sender == null) {
            sender = new CommandSender(
                    getFleet(), getClient(), replica.getConfig().secretFile());
        }
        return sender;
    }
}
