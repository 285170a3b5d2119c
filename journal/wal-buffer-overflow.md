# A slow disk halted a leader or a fetching candidate

Found by the models that tested consensus and resource limits.

**Symptom.** "the disk is stalled", exit 70, on a working disk: once when a lagging node won the lease and fetched 400 MB with
fsyncs of 25 ms, and once on a leader under bulk writes after one fsync of 850 ms.

**Cause.** The WAL halts the node at 128 MiB of unwritten buffers. Only appends to a follower were paced by its disk. A fetch
requested the next batch at once, and a leader bounded only unapplied entries, which followers commit without its fsync.

**Fix.** The WAL reports its unwritten bytes. A fetch waits at 2 MiB, like a follower, and a leader answers `OVERLOADED` at 32 MiB.
The buffers take at most twice their content, so neither reaches the fatal limit. The leader's bound was rejected for a fetch,
because such a backlog would count as a stalled disk and depose the new leader.

**Test.** `SlowWalTest`, with two mutations.

**Cost.** A leader whose disk is slower than its followers' now refuses writes until it has caught up or stepped down.
