package io.relaymem.server.http;

import com.google.common.collect.ImmutableMap;
import io.relaymem.api.parse.CommandParameters;
import io.relaymem.api.parse.RequestErrors;
import io.relaymem.config.ConfigException;
import io.relaymem.config.NodeAddress;
import io.relaymem.config.SettingsChange;
import io.relaymem.consensus.request.MaintenanceOutcome;
import io.relaymem.consensus.request.MembershipRequest;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.request.ReplacementRequest;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.consensus.view.Membership;
import io.relaymem.server.request.PreallocatedErrors;
import io.relaymem.server.request.ReplicaGateway;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Validates the commands that change settings, transfer leadership, and add, remove or replace a machine, and passes them to the replica. */
final class MaintenanceCommands {
    private static final Logger LOGGER = LoggerFactory.getLogger(MaintenanceCommands.class);
    private static final int MAX_PORT = 65_535;
    private static final Map<String, CommandParameters.Type> SETTINGS_PARAMETERS = Map.of(
            "max_memory_bytes",
            CommandParameters.Type.INTEGER,
            "max_fingerprints",
            CommandParameters.Type.INTEGER,
            "vector_type",
            CommandParameters.Type.STRING,
            "fingerprint_retention_ms",
            CommandParameters.Type.INTEGER);
    private static final Map<String, CommandParameters.Type> TRANSFER_PARAMETERS =
            Map.of("to", CommandParameters.Type.INTEGER);
    private static final Map<String, CommandParameters.Type> ADDRESS_PARAMETERS = Map.of(
            "id",
            CommandParameters.Type.INTEGER,
            "host",
            CommandParameters.Type.STRING,
            "resp_port",
            CommandParameters.Type.INTEGER,
            "http_port",
            CommandParameters.Type.INTEGER,
            "peer_port",
            CommandParameters.Type.INTEGER);
    private static final Map<String, CommandParameters.Type> REPLACEMENT_PARAMETERS =
            ImmutableMap.<String, CommandParameters.Type>builder()
                    .putAll(ADDRESS_PARAMETERS)
                    .put("accept_data_loss", CommandParameters.Type.BOOLEAN)
                    .buildOrThrow();

    private final ReplicaGateway replica;
    private final Consumer<HttpExchange> statusSender;

    MaintenanceCommands(ReplicaGateway replica, Consumer<HttpExchange> statusSender) {
        this.replica = replica;
        this.statusSender = statusSender;
    }

    void changeSettings(HttpExchange exchange, byte[] body) {
        SettingsChange change = parseChange(CommandParameters.parseBody(body, SETTINGS_PARAMETERS));
        if (change.vectorType() != null) {
            RequestErrors.requireClusterVersion(
                    replica.getEngine().getSettings().clusterVersion(), 2, "vector_type");
        }
        if (change.maxFingerprints() != null) {
            RequestErrors.requireClusterVersion(
                    replica.getEngine().getSettings().clusterVersion(), 2, "max_fingerprints");
        }
        LOGGER.info("An operator sent {}", change);
        runCommand(exchange, callback -> replica.changeSettings(change, callback));
    }

    void finalizeUpgrade(HttpExchange exchange, byte[] body) {
        var _ = CommandParameters.parseBody(body, Map.of());
        LOGGER.info("An operator requested to finalize the upgrade");
        runCommand(exchange, replica::finalizeUpgrade);
    }

    void transferLeadership(HttpExchange exchange, byte[] body) {
        CommandParameters parameters = CommandParameters.parseBody(body, TRANSFER_PARAMETERS);
        int targetId = parameters.isPresent("to") ? requireNodeId(parameters, "to") : ClusterView.NO_NODE;
        runCommand(exchange, callback -> replica.requestTransfer(targetId, callback));
    }

    void replaceMachine(HttpExchange exchange, byte[] body) {
        CommandParameters parameters = CommandParameters.parseBody(body, REPLACEMENT_PARAMETERS);
        NodeAddress address = parseAddress(parameters, requireNodeId(parameters, "id"));
        requireUnusedAddress(address);
        ReplacementRequest request =
                new ReplacementRequest(address.id(), address.encodeAddress(), parameters.isEnabled("accept_data_loss"));
        LOGGER.warn("An operator sent {}", request);
        runCommand(exchange, callback -> replica.replaceMachine(request, callback));
    }

    void addMember(HttpExchange exchange, byte[] body) {
        CommandParameters parameters = CommandParameters.parseBody(body, ADDRESS_PARAMETERS);
        NodeAddress address = parseAddress(parameters, parameters.requireInteger("id", 1, Membership.MAX_NODE_ID));
        requireUnusedAddress(address);
        changeMembership(exchange, MembershipRequest.Kind.ADD, address);
    }

    void removeMember(HttpExchange exchange, byte[] body) {
        CommandParameters parameters = CommandParameters.parseBody(body, Map.of("id", CommandParameters.Type.INTEGER));
        changeMembership(
                exchange, MembershipRequest.Kind.REMOVE, replica.getConfig().getNode(requireNodeId(parameters, "id")));
    }

    private void changeMembership(HttpExchange exchange, MembershipRequest.Kind kind, NodeAddress address) {
        MembershipRequest request = new MembershipRequest(kind, address.id(), address.encodeAddress());
        LOGGER.warn("An operator sent {}", request);
        runCommand(exchange, callback -> replica.changeMembership(request, callback));
    }

    private static SettingsChange parseChange(CommandParameters parameters) {
        try {
            return new SettingsChange(
                    parameters.findLong("max_memory_bytes"),
                    parameters.findLong("fingerprint_retention_ms"),
                    parameters.isPresent("vector_type") ? parameters.requireString("vector_type") : null,
                    parameters.findLong("max_fingerprints"));
        } catch (ConfigException e) {
            throw RequestErrors.createInvalid(String.valueOf(e.getMessage()));
        }
    }

    private int requireNodeId(CommandParameters parameters, String name) {
        return parameters.requireInteger(name, 1, replica.getConfig().nodes().size());
    }

    private static NodeAddress parseAddress(CommandParameters parameters, int nodeId) {
        try {
            return new NodeAddress(
                    nodeId,
                    parameters.requireString("host"),
                    parameters.requireInteger("resp_port", 1, MAX_PORT),
                    parameters.requireInteger("http_port", 1, MAX_PORT),
                    parameters.requireInteger("peer_port", 1, MAX_PORT));
        } catch (ConfigException e) {
            throw RequestErrors.createInvalid(String.valueOf(e.getMessage()));
        }
    }

    private void requireUnusedAddress(NodeAddress address) {
        for (NodeAddress other : replica.getConfig().nodes()) {
            if (other.id() != address.id()
                    && other.host().equals(address.host())
                    && !Collections.disjoint(listPorts(other), listPorts(address))) {
                throw RequestErrors.createInvalid(
                        "node " + other.id() + " already uses one of these ports on host " + address.host());
            }
        }
    }

    private static List<Integer> listPorts(NodeAddress address) {
        return List.of(address.respPort(), address.httpPort(), address.peerPort());
    }

    private void runCommand(HttpExchange exchange, Consumer<Consumer<MaintenanceOutcome>> command) {
        exchange.runCommand(replica.getLoop(), command, this::sendOutcome);
    }

    private void sendOutcome(HttpExchange exchange, MaintenanceOutcome outcome) {
        switch (outcome) {
            case MaintenanceOutcome.Done() -> statusSender.accept(exchange);
            case MaintenanceOutcome.Rejected(String reason) -> exchange.sendError(RequestErrors.createInvalid(reason));
            case MaintenanceOutcome.Unavailable(Refusal refusal, String reason) ->
                exchange.sendError(PreallocatedErrors.createError(refusal, reason));
        }
    }
}
