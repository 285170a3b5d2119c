package io.relaymem.api;

import java.util.List;

/** Operations on one namespace that apply atomically, in order, at one log index. */
public record WriteRequest(byte[] namespace, byte[] requestId, List<Operation> operations) implements Request {}
