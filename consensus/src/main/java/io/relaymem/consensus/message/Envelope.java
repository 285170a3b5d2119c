package io.relaymem.consensus.message;

import io.relaymem.consensus.config.Generations;

/** A message with the node id and the incarnation of the process that sent it, and the generations that it knew. */
public record Envelope(int sender, long incarnation, Generations generations, Message message) {}
