# Fingerprints on disk: a design that is not built

**Problem.** Each request id without a time, such as a UUIDv4, leaves a fingerprint for ever. At 350 writes/s they fill the default `max-memory` within a day, and such writes then get `MEMORY_FULL`
(`FingerprintTest.idsWithoutATimeDoNotFillMaxMemory`). The aim: writes continue, and no retry applies twice. All figures here are calculated.

**The limit.** A set that never forgets and refuses a new id with probability p needs log2(1/p) bits for each id. So every design has a last day, and the choice is how far away it is. 350 writes/s are 30 million ids a day.

| Option | Bytes for each id | Days | Verdict |
|---|---|---|---|
| Today: a log and a hash index in RAM | 18 to 28, of which 8 count | 1 | |
| A filter in RAM that refuses one new id in a million | 2.6 | 8 in the same RAM | A client cannot tell that refusal from an expired retry, and would lose 30 writes a day. |
| Drop the oldest fingerprints when they fill their share | | No limit | A late retry applies twice. That is the finite retention, which an operator can choose. |
| Today's structures in a memory-mapped scratch file | 26 to 36 on disk, with the snapshot | 28 in 25 GB | Each start rebuilds the index by random writes, which takes hours once it exceeds the page cache. The replica's thread would wait for the disk. |
| Sorted runs in scratch files, rebuilt by each load | 16 on disk | 52 in 25 GB | Each day of history adds about 2 s to a restart. |
| **Sorted runs as snapshot parts, searched in place by the leader** | 8 on disk, 0.02 in RAM | 104 in 25 GB | The best one |

## The best design

- When a partition's fingerprints exceed a share of `max-memory`, a log entry *seals* them. The next snapshot writes them as an immutable part, sorted by slot and value. Their count and the sum of their hashes stay in the digest.
  Transfers and backups already copy such parts. Runs of similar size merge when parts are rewritten.
- RAM keeps the first key of each 4 KiB block, so a lookup reads one block of each run.
- Applying must not wait for a disk. The leader already looks up each write's id, and strips a known one's operations; a stripped command without a result gets `REQUEST_ID_EXPIRED` on every node. That lookup
  would also search the runs, on a worker.
- The command names the last seal that its leader searched. If a later seal lies before it in the log, it is refused as retryable. That is the one new safety rule, and it needs a mutation.
- A slot move copies one range of each run. A finite retention drops whole runs.

## Why it is not built

It changes the command format, the snapshot store (reads of a part in place, and a load that skips it), the leader's write path, slot moves and the simulator's disk, and none of those parts helps alone. It also needs a decision:
a node of 200 MB would grow by 240 MB of disk a day, on all nodes at once, and a full disk halts a node where `MEMORY_FULL` does not. So the runs need a limit of their own, at which writes are refused as today.
