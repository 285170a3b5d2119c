# Full buffers closed the smallest connections

Found by a model that tested the network edge. Nine clients on one event loop did not read their lists. On the other loop, 40 of 40
connections with 16 KiB were closed, while eight with 32 MiB stayed.

- **Cause.** Each loop compared the node's excess with only its own connections.
- **Fix.** `BufferOwners` ranks the connections of all loops. A loop closes its own among the largest, wakes the loops of the others, and
  counts their bytes as freed.
- **Test.** `ConnectionSetTest.keepsASmallConnectionWhileAnotherLoopHasLargerOnes`.
- **Cost.** While the budget is exceeded, each iteration visits all of the node's connections. The speed was not measured.
