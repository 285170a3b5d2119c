package io.relaymem.engine.quota;

/** The size of one namespace, without what has expired. {@code bytes} are the logical bytes of its name and its memories. */
@SuppressWarnings("ArrayRecordComponent") // Usages are compared by their components.
public record NamespaceUsage(byte[] name, long bytes, int memoryCount) {}
