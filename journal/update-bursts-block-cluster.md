# A burst of updates blocked other users for minutes

**Found by** a model that tested resource limits.

**How it showed.** Eight connections each pipelined 150 batches that set the TTLs of 1,000 memories of 64 KiB. Other namespaces failed for over
two minutes. After the leader was killed, no node accepted writes for 50 s, because a new leader's first entry waits for the backlog.

**Cause.** The leader bounded its backlog at 32 MiB of commands, but each command of 45 KB rewrote 65 MB.

**Fix.** `UpdateBacklog` counts the bytes that the leader's appended and unapplied updates rewrite: at most 128 MiB for a namespace, and 1 GiB in all.
Each update counts as the largest memory that its hash slot has had since the state was loaded, which needs no lock.
Further writes of that namespace wait in order while other namespaces overtake them, and get `OVERLOADED` after 1 s.

| Option | Why not (reasoned) |
|---|---|
| Count the stored size of each updated memory | The replica's thread would need the lock that the running batch holds, and earlier entries can change the size. |
| Refuse at the bound instead of waiting | A pipeline of three batches on small memories would fail, although it is applied in milliseconds. |

**A failed attempt.** The first version allowed 2,048 updates of any size. A model that tested it sent one pipeline of 300 batches on memories of
1 byte, and over half were refused: only two passed in each commit latency.

The simulator's `SubmissionOrder` required one order for all of a node's writes, which is more than any promise. It now exempts a namespace
that has had a batch of 100 updates, whose own order it still checks.

**Test.** `UpdateBacklogTest`, and the mutations in `update-backlog.yaml`, of which the first is the former behaviour.

**Cost.** A namespace whose slot has had a memory of 64 KiB commits about 2,000 updates in each commit latency, also of its small memories, so a long pipeline of such batches
gets `OVERLOADED`. Updates that arrive before their large memories are applied count too little. The leader reads the headers of each command's operations.
Speed was not measured.
