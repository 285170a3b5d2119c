# Idle connections exhausted the heap

Found by a model that tested resource limits. Each connection pipelined gets of 2,048 namespaces once, and stayed open. A node with
256 MiB of heap exited at about 3,800 connections, far below `max_connections`.

- **Cause.** The table of `NamespaceOrder` and the array of `ReplyQueue` never shrank, and no budget counted their 62 KB. The held
  requests, the suspended recalls and the output's backlog had the same defect.
- **Fix.** A collection that has had over 64 elements is replaced once it is empty. `ShrinkingQueue` does this for the queues.
- **Test.** `IdleConnectionMemoryTest` measured 61,376 bytes for each connection before the fix, and allows 15,000.
- **Cost.** Each long pipeline grows its collections again. The speed was not measured.
