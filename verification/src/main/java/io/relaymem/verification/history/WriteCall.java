package io.relaymem.verification.history;

import java.util.List;

/** A write. With several mutations it is a batch, and their ids are distinct. */
public record WriteCall(String namespace, String requestId, List<Mutation> mutations) implements Call {}
