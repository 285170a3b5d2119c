package io.relaymem.server.http;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.server.move.MoveAdmin;
import io.relaymem.server.status.StatusSource;
import java.util.concurrent.CompletableFuture;

/** The endpoints below {@code /v1/slots}. */
record SlotEndpoints(StatusSource statusSource) {
    void handleOperatorRequest(String path, HttpExchange exchange, byte[] body) {
        MoveAdmin admin = new MoveAdmin(statusSource.getSlotService(), exchange.getBearerToken());
        var _ = CompletableFuture.supplyAsync(() -> admin.handleRequest(path, body), Thread::startVirtualThread)
                .whenComplete((reply, error) -> exchange.getLoop().execute(() -> {
                    if (error == null) {
                        exchange.sendJson(reply.status(), reply.json());
                    } else if (error.getCause() instanceof RequestException refusal) {
                        exchange.sendError(refusal);
                    } else {
                        exchange.sendError(new RequestException(ErrorCode.OUTCOME_UNKNOWN, error.toString()));
                    }
                }));
    }

    void importCommand(HttpExchange exchange, byte[] body) {
        statusSource
                .getSlotService()
                .receiveCommand(
                        body,
                        status -> exchange.getLoop().execute(() -> {
                            if (status == null) {
                                exchange.sendError(new RequestException(
                                        ErrorCode.NO_LEADER,
                                        "this node does not lead, or did not commit the command in time"));
                            } else {
                                exchange.sendResponse(200, "Content-Type: text/plain\r\n", status.name());
                            }
                        }));
    }
}
