package io.relaymem.server.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.HashSlots;
import io.relaymem.config.FleetNode;
import io.relaymem.server.fleet.FleetShard;
import io.relaymem.server.reply.ReplyBuffer;
import java.util.List;

/** The HTTP response to a request for a namespace of another cluster. */
final class WrongClusterResponse {
    private WrongClusterResponse() {}

    static void encodeResponse(ReplyBuffer buffer, HttpFormat format, byte[] namespace, FleetShard owner) {
        int slot = HashSlots.computeSlot(namespace);
        List<String> addresses = owner.listNodesMasterFirst().stream()
                .map(FleetNode::formatHttpAddress)
                .toList();
        ObjectNode body = HttpFormat.createErrorBody(
                ErrorCode.WRONG_CLUSTER,
                "the namespace has slot %d, which belongs to cluster %s at %s"
                        .formatted(slot, owner.name(), String.join(", ", addresses)));
        ObjectNode error = body.withObjectProperty("error").put("slot", slot).put("cluster", owner.name());
        addresses.forEach(error.putArray("addresses")::add);
        format.encodeResponse(buffer, ErrorCode.WRONG_CLUSTER.getHttpStatus(), HttpFormat.JSON_HEADERS, body + "\n");
    }
}
