# A full log beside a large reply ended a node

**Found by** a model that tested resource limits.

**How it showed.** A follower's snapshot hung while memories of 65 KB and 1 KB were written and a client slowly read a list of 410 MB. The node
exited with "Cannot reserve 262144 bytes of direct buffer memory" before its log had reached its bound of 1.25 GiB.

**Cause.** The bound counted the bytes of entries, which filled their chunks to 75%.

**Fix.** `LogBudget`, and with it the trigger of snapshots, counts the chunks' capacity. Replication windows still count entries.

**Test.** `LogCapacityTest`, which failed with the former measure.

**Cost.** With such sizes, the log holds a quarter fewer entries, and snapshots start that much earlier.
