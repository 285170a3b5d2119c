# The MCP server: the current revision, noisy endpoints, and a reindex without state

## The protocol

Revision 2026-07-28 has no handshake. The official TypeScript client 2.6.0, pinned to it, could not connect to 1da26b19, and the Java SDK 2.2.0 lacks it.
The server already replaced that SDK's input and output. It also rewrote each request with ASCII escapes, which doubled a 9 MB call in Chinese past the SDK's
16 MiB limit, and that ended the process. Faking a handshake for stateless requests would have been a third workaround, so the server now has its own JSON-RPC loop, and the SDK remains as the tests' client.
The official client connects when pinned, when negotiating and with the old handshake, and gets `TOO_LARGE` for that call. Its messages have the id last, so a line above 1 MiB is skipped by a streaming parser to find it.

A recall could return 100 memories of 80 kB. Dropping those beyond a budget would hide matches, so they are abbreviated instead.

## Truncation behind noise

A text counted as truncated if a suffix left its vector equal to 1e-6 in cosine. Noise of norm 0.002 exceeds that, so the end of a long text was ignored.

| Option | Verdict |
|---|---|
| Send each long text twice to measure the noise | Half as many tokens again, and blind to noise that depends on the text, or to a cache |
| A fixed, larger threshold | Blind to larger noise |
| `usage.prompt_tokens` | Not tried. A server that truncates may count before or after, or not at all. |
| A distance of 0.02, or three times a noise that is measured once | Chosen. A false alarm only splits a text whose ending hardly counted. |

With ten memories that differ only after 1,000 characters, on a mock with that limit and noise, the queried one was first 0 times before and 10 times now. Vectors that were stored
truncated have valid tags, so `--verify-vectors` embeds all texts again. Outdating every long text instead would have left most users without scores until a reindex.

## The reindex

To keep the API's list order, a reindex rewrote every newer memory, under a lock and a saved plan of 559 lines, and [still misplaced one](reindex-changed-the-order.md) after an import. That design is in 1da26b19; 2e4b6aec removed it.
The agent needs only the order of its own recall. That is now by `updated_at_ms`, which a reindex keeps. Creation time was rejected, because a repeated or edited fact should be the newest.
The cost is that a partial reindex moves its memories to the front of the API's `list`, and that a recall without a query makes the node scan the namespace once. On bulk-loaded memories, whose equal times it must all read, it took
6.9 ms instead of 1.3 among 200, and 19 instead of 2.9 among 200,000 (medians of 100 calls, everything on 2 vCPUs). A list ordered by time inside the nodes would be one request.

**Wrong guess:** that ties could keep the order of the versions. A batch has one time, and reindexing a part of it reordered it. Ties now go by id.

| A mock with 100 ms a request; nodes, mock and command on 2 vCPUs; one run | Requests | Seconds |
|---|---|---|
| 300 memories, 1da26b19 | 300 | 39.6 |
| 300, in batches of 32 | 10 | 5.7 |
| 10,000 | 313 | 78.4 |

The writes are sequential, so that a whole reindex keeps the list order too. They now take more time than the endpoint.

## Vectors for applications

At 384 dimensions the projection is a rotation, so the model's own vector scored -0.01 against its memory. Dropping the rotation would outdate stored vectors, and
help neither at 64 dimensions nor with split texts. An HTTP endpoint would need a port and authentication. `--embed` is a filter on standard input, and also returns the tags without which a recall does not trust a vector.
