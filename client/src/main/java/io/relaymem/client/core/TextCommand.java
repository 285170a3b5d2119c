package io.relaymem.client.core;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A {@code CLUSTER} command. {@code listener} gets its bulk string, or null if it is refused or its connection closes. */
record TextCommand(long sentNanos, Consumer<@Nullable String> listener) implements SentCommand {}
