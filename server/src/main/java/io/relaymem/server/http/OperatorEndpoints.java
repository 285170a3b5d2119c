package io.relaymem.server.http;

import com.google.common.collect.Sets;
import io.netty.handler.codec.http.HttpMethod;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.api.parse.CommandParameters;
import io.relaymem.api.parse.RequestErrors;
import io.relaymem.consensus.request.MigrationOutcome;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.engine.move.SlotTable;
import io.relaymem.server.config.OwnedSlots;
import io.relaymem.server.move.MoveAdmin;
import io.relaymem.server.move.SlotService;
import io.relaymem.server.request.PreallocatedErrors;
import io.relaymem.server.request.ReplicaGateway;
import io.relaymem.server.security.TokenStore;
import io.relaymem.server.status.NodeMetrics;
import io.relaymem.server.status.StatusJson;
import io.relaymem.server.status.StatusSource;
import io.relaymem.server.zone.Zones;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP endpoints other than data requests: status, health, metrics, migration and recovery. */
public final class OperatorEndpoints {
    private static final Logger LOGGER = LoggerFactory.getLogger(OperatorEndpoints.class);
    private static final String ACCEPT_DATA_LOSS = "accept_data_loss";

    private final StatusSource statusSource;
    private final ReplicaGateway replica;
    private final NodeMetrics metrics;
    private final Map<String, Consumer<HttpExchange>> staticHandlers = StaticFiles.createHandlers();
    private final Map<String, Consumer<HttpExchange>> getHandlers = new HashMap<>(staticHandlers);
    private final Map<String, BiConsumer<HttpExchange, byte[]>> postHandlers = new HashMap<>();

    public OperatorEndpoints(
            StatusSource statusSource, ReplicaGateway replica, NodeMetrics metrics, @Nullable TokenStore tokens) {
        this.statusSource = statusSource;
        this.replica = replica;
        this.metrics = metrics;

        getHandlers.put("/v1/status", this::sendStatus);
        getHandlers.put("/health", this::sendHealth);
        getHandlers.put("/health/live", this::sendLiveness);
        getHandlers.put("/metrics", this::sendMetrics);
        postHandlers.put(
                "/v1/migration/check", (exchange, body) -> runMigration(exchange, body, replica::checkDigests));
        postHandlers.put("/v1/recovery/declare-current", this::declareCurrent);
        postHandlers.putAll(new StorageEndpoints(statusSource, replica, tokens).getPostHandlers());
        MaintenanceCommands maintenance = new MaintenanceCommands(replica, this::sendStatus);
        postHandlers.put("/v1/settings", maintenance::changeSettings);
        postHandlers.put("/v1/upgrade/finalize", maintenance::finalizeUpgrade);
        postHandlers.put("/v1/leader/transfer", maintenance::transferLeadership);
        postHandlers.put("/v1/members/add", maintenance::addMember);
        postHandlers.put("/v1/members/remove", maintenance::removeMember);
        postHandlers.put("/v1/recovery/replace-node", maintenance::replaceMachine);
        postHandlers.put("/v1/zones", new ZoneEndpoint(statusSource, this::sendStatus)::changeZones);
        postHandlers.put("/v1/tokens/revoke", new TokenEndpoint(statusSource, tokens)::revokeToken);
        UsageEndpoints usage = new UsageEndpoints(statusSource);
        postHandlers.put("/v1/usage", usage::reportNamespaces);
        postHandlers.put("/v1/usage/slots", usage::reportSlots);
        postHandlers.put("/v1/clients/outdated", usage::listOutdatedClients);
        postHandlers.put("/v1/quota", usage::changeQuota);
        getHandlers.put("/v1/quotas", usage::listQuotas);
        SlotEndpoints slots = new SlotEndpoints(statusSource);
        MoveAdmin.GET_PATHS.forEach(
                path -> getHandlers.put(path, exchange -> slots.handleOperatorRequest(path, exchange, new byte[0])));
        MoveAdmin.POST_PATHS.forEach(
                path -> postHandlers.put(path, (exchange, body) -> slots.handleOperatorRequest(path, exchange, body)));
        postHandlers.put(SlotService.IMPORT_PATH, slots::importCommand);
        for (MigrationStep step : MigrationStep.values()) {
            postHandlers.put(
                    "/v1/migration/" + step.name().toLowerCase(Locale.ROOT),
                    (exchange, body) ->
                            runMigration(exchange, body, callback -> replica.requestMigration(step, callback)));
        }
    }

    /** Returns the method of the endpoint at {@code path}, or null if there is none. */
    @Nullable
    HttpMethod findMethod(String path) {
        if (getHandlers.containsKey(path)) {
            return HttpMethod.GET;
        }
        return postHandlers.containsKey(path) ? HttpMethod.POST : null;
    }

    /** See {@link SlotService#checkKey}. */
    void checkMoveKey(@Nullable String key) {
        statusSource.getSlotService().checkKey(key);
    }

    Set<String> listPaths() {
        return Sets.union(getHandlers.keySet(), postHandlers.keySet());
    }

    /** Returns whether {@code path} is one of the {@link StaticFiles}, which hold no data. */
    boolean isStaticResource(String path) {
        return staticHandlers.containsKey(path);
    }

    /** Handles a request to a {@code path} for which {@link #findMethod} is not null. */
    void handleRequest(String path, byte[] body, HttpExchange exchange) {
        try {
            BiConsumer<HttpExchange, byte[]> postHandler = postHandlers.get(path);
            if (postHandler == null) {
                Objects.requireNonNull(getHandlers.get(path)).accept(exchange);
            } else if (replica.isLoaded()) {
                postHandler.accept(exchange, body);
            } else {
                exchange.sendError(PreallocatedErrors.LOADING);
            }
        } catch (RequestException e) {
            exchange.sendError(e);
        }
    }

    private void sendStatus(HttpExchange exchange) {
        statusSource.collectReport(
                exchange.getLoop(),
                report -> exchange.sendJson(
                        200,
                        StatusJson.renderStatus(
                                report, statusSource.getZoneStore().getZones())));
    }

    private void sendHealth(HttpExchange exchange) {
        ClusterView view = statusSource.getView();
        Zones zones = statusSource.getZoneStore().getZones();
        int nodeId = statusSource.getConfig().nodeId();
        SlotTable table = view.servesRecalls() ? replica.getEngine().getSlotTable() : SlotTable.UNINITIALIZED;
        String slots = table.isInitialized() ? OwnedSlots.formatSlots(statusSource.getConfig(), table) : null;
        exchange.sendJson(
                view.servesRecalls() && !zones.isDrained(nodeId) ? 200 : 503,
                StatusJson.renderHealth(view, zones, nodeId, slots));
    }

    /** It needs no quorum, which a restart would not restore, but gets no reply if the replica's loop hangs. */
    private void sendLiveness(HttpExchange exchange) {
        replica.getLoop().execute(() -> exchange.getLoop().execute(() -> exchange.sendJson(200, "{\"live\":true}")));
    }

    private void sendMetrics(HttpExchange exchange) {
        String headers = "Content-Type: " + NodeMetrics.CONTENT_TYPE + "\r\n";
        statusSource.collectReport(
                exchange.getLoop(), report -> exchange.sendResponse(200, headers, metrics.renderMetrics(report)));
    }

    private void runMigration(HttpExchange exchange, byte[] body, Consumer<Consumer<MigrationOutcome>> operation) {
        var _ = CommandParameters.parseBody(body, Map.of());
        exchange.runCommand(replica.getLoop(), operation, this::sendOutcome);
    }

    private void sendOutcome(HttpExchange exchange, MigrationOutcome outcome) {
        switch (outcome) {
            case MigrationOutcome.Done() -> sendStatus(exchange);
            case MigrationOutcome.Checked checked -> exchange.sendJson(200, StatusJson.renderDigests(checked));
            case MigrationOutcome.Blocked(String reason) ->
                exchange.sendError(new RequestException(ErrorCode.MIGRATION_BLOCKED, reason));
            case MigrationOutcome.Unavailable(Refusal refusal, String reason) ->
                exchange.sendError(PreallocatedErrors.createError(refusal, reason));
        }
    }

    private void declareCurrent(HttpExchange exchange, byte[] body) {
        if (!CommandParameters.parseFlag(body, ACCEPT_DATA_LOSS)) {
            throw RequestErrors.createInvalid(ACCEPT_DATA_LOSS + " must be true: this node would count in quorums"
                    + " although its disk may lack acknowledged writes. Those that no reachable node holds would be lost"
                    + " permanently, and forgotten memories could return. First start every node that has its data.");
        }
        replica.getLoop().execute(() -> {
            LOGGER.warn("An operator declared this node's disk current");
            replica.declareCurrent();
            sendStatus(exchange);
        });
    }
}
