package io.relaymem.client.core;

/** A copy of a result that {@code node} sent before the reports that could confirm it had arrived. */
record UnconfirmedResult(Attempt attempt, RemoteNode node, RecallReply reply) {}
