package io.relaymem.client;

/** A result of a recall across namespaces. {@code memory} always has its timestamps. */
public record NamespacedMemory(String namespace, Memory memory) {}
