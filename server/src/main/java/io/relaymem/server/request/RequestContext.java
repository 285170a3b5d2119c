package io.relaymem.server.request;

import io.relaymem.api.parse.RequestKind;
import io.relaymem.server.reply.ReplyFormat;

/**
 * Where and when a request arrived, and how it is answered.
 *
 * @param namespaceHash the result of {@link BarrierKeys#computeNamespaceHash} for the request
 * @param receivedNanos when the node read the request's last byte, which starts its timeout
 * @param accessCheck repeated when the request runs, which a client that reads slowly can postpone without limit
 */
public record RequestContext(
        ClientSession session,
        RequestKind kind,
        long namespaceHash,
        ReplyFormat format,
        int wireBytes,
        long receivedNanos,
        AccessCheck accessCheck) {}
