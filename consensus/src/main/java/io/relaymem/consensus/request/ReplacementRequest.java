package io.relaymem.consensus.request;

/**
 * An operator's command to give {@code nodeId} to a new machine at {@code address}.
 *
 * @param acceptsDataLoss whether to proceed although the other nodes form no quorum
 */
public record ReplacementRequest(int nodeId, String address, boolean acceptsDataLoss) {}
