package io.relaymem.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.parse.CommandParameters;
import io.relaymem.server.status.StatusSource;
import io.relaymem.server.usage.UsageQuery;
import io.relaymem.server.usage.UsageService;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The endpoints for usage, quotas and outdated clients. */
record UsageEndpoints(StatusSource statusSource) {
    private static final Map<String, CommandParameters.Type> USAGE_PARAMETERS = Map.of(
            "prefix",
            CommandParameters.Type.STRING,
            "limit",
            CommandParameters.Type.INTEGER,
            "by",
            CommandParameters.Type.STRING);
    private static final Map<String, CommandParameters.Type> QUOTA_PARAMETERS = Map.of(
            "prefix",
            CommandParameters.Type.STRING,
            "max_bytes",
            CommandParameters.Type.INTEGER,
            "max_total_bytes",
            CommandParameters.Type.INTEGER,
            "remove",
            CommandParameters.Type.BOOLEAN);

    void reportNamespaces(HttpExchange exchange, byte[] body) {
        CommandParameters parameters = CommandParameters.parseBody(body, USAGE_PARAMETERS);
        UsageQuery query = UsageQuery.of(
                parameters.isPresent("prefix")
                        ? parameters.requireString("prefix").getBytes(UTF_8)
                        : null,
                parameters.findLong("limit"),
                parameters.isPresent("by") ? parameters.requireString("by") : null);
        sendResult(
                exchange,
                getService().reportNamespaces(query, exchange.getIdentity().createReadFilter()));
    }

    void reportSlots(HttpExchange exchange, byte[] body) {
        CommandParameters parameters =
                CommandParameters.parseBody(body, Map.of("max_age_ms", CommandParameters.Type.INTEGER));
        sendResult(exchange, getService().reportSlots(parameters.findLong("max_age_ms")));
    }

    void listOutdatedClients(HttpExchange exchange, byte[] body) {
        var _ = CommandParameters.parseBody(body, Map.of());
        exchange.sendJson(200, getService().getOutdatedClients().renderJson());
    }

    void changeQuota(HttpExchange exchange, byte[] body) {
        CommandParameters parameters = CommandParameters.parseBody(body, QUOTA_PARAMETERS);
        sendResult(
                exchange,
                getService()
                        .changeQuota(
                                parameters.requireString("prefix").getBytes(UTF_8),
                                parameters.findLong("max_bytes"),
                                parameters.findLong("max_total_bytes"),
                                parameters.isEnabled("remove")));
    }

    void listQuotas(HttpExchange exchange) {
        sendResult(exchange, getService().listQuotas());
    }

    private UsageService getService() {
        return statusSource.getUsageService();
    }

    private static void sendResult(HttpExchange exchange, CompletableFuture<String> result) {
        UsageService.deliverResult(
                result, exchange.getLoop(), json -> exchange.sendJson(200, json), exchange::sendError);
    }
}
