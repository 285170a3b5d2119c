package io.relaymem.server.request;

import io.relaymem.api.HashSlots;
import io.relaymem.api.NamespaceHash;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.Request;
import io.relaymem.consensus.request.NamespaceHashes;
import io.relaymem.consensus.request.ReadSubmission;

/** Tells the read barrier which writes a request depends on. */
public final class BarrierKeys {
    private BarrierKeys() {}

    public static long computeNamespaceHash(Request request) {
        return request instanceof RecallRequest.OverPrefix
                ? ReadSubmission.ALL_NAMESPACES
                : computeNamespaceHash(request.namespace());
    }

    public static long computeNamespaceHash(byte[] namespace) {
        return NamespaceHashes.createHash(NamespaceHash.computeHash(namespace), HashSlots.computeSlot(namespace));
    }
}
