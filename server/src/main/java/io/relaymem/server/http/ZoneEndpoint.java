package io.relaymem.server.http;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.api.parse.RequestErrors;
import io.relaymem.config.ConfigException;
import io.relaymem.config.NodeAddress;
import io.relaymem.config.RecordFiles;
import io.relaymem.server.status.StatusSource;
import io.relaymem.server.zone.ZoneChange;
import java.util.function.Consumer;

/** {@code POST /v1/zones}, which changes the zones that this node reports. */
record ZoneEndpoint(StatusSource statusSource, Consumer<HttpExchange> statusSender) {
    void changeZones(HttpExchange exchange, byte[] body) {
        ZoneChange change = parseChange(body);
        Thread.startVirtualThread(() -> {
            try {
                statusSource.getZoneStore().applyChange(change);
                exchange.getLoop().execute(() -> statusSender.accept(exchange));
            } catch (ConfigException e) {
                RequestException error =
                        new RequestException(ErrorCode.OUTCOME_UNKNOWN, String.valueOf(e.getMessage()));
                exchange.getLoop().execute(() -> exchange.sendError(error));
            }
        });
    }

    private ZoneChange parseChange(byte[] body) {
        try {
            ZoneChange change = RecordFiles.parseRecord("the request body", body, ZoneChange.class);
            change.requireNodeIds(statusSource.getConfig().nodes().stream()
                    .map(NodeAddress::id)
                    .toList());
            return change;
        } catch (ConfigException e) {
            throw RequestErrors.createInvalid(String.valueOf(e.getMessage()));
        }
    }
}
