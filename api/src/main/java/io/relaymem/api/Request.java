package io.relaymem.api;

/** A data request. All of its byte arrays hold UTF-8. */
public sealed interface Request permits WriteRequest, RecallRequest {
    byte[] namespace();

    /** Returns whether only the owner of the slot of {@link #namespace} answers. Otherwise each cluster has a part. */
    default boolean hasSlot() {
        return !(this instanceof RecallRequest.OverPrefix recall)
                || (recall instanceof RecallRequest.AcrossNamespaces && HashSlots.hasHashTag(recall.prefix()));
    }
}
