package io.relaymem.client.core;

/** A {@code CLIENT} command. Its reply is ignored, because a node of an earlier release refuses it without harm. */
record ControlCommand(long sentNanos) implements SentCommand {}
