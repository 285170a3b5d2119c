package io.relaymem.client.core;

/** A {@code CLIENT CANCEL}. Its reply is ignored; a node of release 1da26b19 answers with an error. */
record Cancellation(long sentNanos) implements SentCommand {}
