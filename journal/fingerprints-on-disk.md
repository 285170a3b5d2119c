# Fingerprints on disk

**Problem.** Each request id without a time, such as a UUIDv4, leaves a fingerprint for ever. At 350 writes/s they filled the default `max-memory` within a day, and such writes then got `MEMORY_FULL`
(`FingerprintTest.idsWithoutATimeDoNotFillMaxMemory`). The aim: writes continue, and no retry applies twice.

**The limit.** A set that never forgets and refuses a new id with probability p needs log2(1/p) bits for each id. So every design has a last day, and the choice is how far away it is. 350 writes/s are 30 million ids a day.

## Options

All but the last row are calculated.

| Option | Bytes for each id | Days | Verdict |
|---|---|---|---|
| A log and a hash index in RAM, as at cluster version 1 | 18 to 28, of which 8 count | 1 | |
| A filter in RAM that refuses one new id in a million | 2.6 | 8 in the same RAM | A client cannot tell that refusal from an expired retry, and would lose 30 writes a day. |
| Drop the oldest fingerprints when they fill their share | | No limit | A late retry applies twice. That is the finite retention, which an operator can choose. |
| The same structures in a memory-mapped scratch file | 26 to 36 on disk, with the snapshot | 28 in 25 GB | Each start rebuilds the index by random writes. A page fault in Java code also delays every collection. |
| Sorted runs in scratch files, rebuilt by each load | 16 on disk | 52 in 25 GB | Twice the disk, and each start writes half of it. |
| Runs as snapshot parts, which a log entry seals and only the leader searches | 8 on disk | 104 in 25 GB | The first plan. Applying would never wait for a disk, but it needs a new entry, a new field in each command, a worker on the leader's write path, and a safety rule for a seal between the search and the write. |
| **Runs as snapshot parts, which every node searches while it applies** (e6e91b77) | 10 on disk, 0.02 in RAM | 99 in 30 GB | Built. |

## Why the last is simpler

**Where a fingerprint is stored is no part of the state.** The state is a multiset, and the digest is a sum over it. Each node moves fingerprints from RAM to runs whenever it writes a snapshot, so the log, the commands and the
consensus core did not change, and downloads, backups and restores copy the runs as they copy any part. Storage gained one operation, a read at an offset, and one rule: the engine switches to a snapshot's parts before the previous ones are deleted.

- **A finite retention must still remove equal sets on all nodes**, although their runs mix other ages. So each entry has its day in two bytes, and expiry only raises the first valid day. The count and the digest of each day are not stored:
  the load reads every entry anyway. The price is that a fingerprint outlasts its retention by up to a day, which is the safe direction.
- **Runs belong to one partition**, so a lookup reads only those, and the largest merge is a 16th of the data. One snapshot merges at most an eighth of all entries plus one partition. A first rule, one large merge in each snapshot, would have
  starved the higher partitions at 200,000 writes/s.
- **A slot move reads the runs by key**, not by position, so merges between two chunks do not matter. If pending fingerprints leave RAM before the export has read them, it scans the runs that were written since. Starting again instead could
  repeat for ever, and pinning them would have no bound. The target drops what it already has.
- **The leader reads the runs before it proposes**, because a retry [must not store erased text again](retry-stored-erased-text-again.md). That is on the replica's thread, where 4,000 reads of a slow disk could cause an election. Each read therefore
  counts 1.5 MiB in the [backlog of updates](update-bursts-block-cluster.md), which admits about 700.
- **The bound is a count** (`max-fingerprints`), checked like the other limits: a write runs alone only if the pending ones could reach it. A write with a UUIDv7 never does, and reads nothing of the archive, which only the sweeps maintain.

**A mistake.** Pending entries first had the 10 bytes of a stored one. The hash index keeps only aligned addresses, so it found one entry in four, and retries applied twice. `SlotCopyTest` failed at once.

## Measurements

`FingerprintBenchmark`, one run on 2 of 32 AMD EPYC vCPUs of a busy machine: 30 million forgets with UUIDv4 ids, one simulated day, with a snapshot after each 50,000.

| | |
|---|---|
| Snapshot; its parts; native memory | 301 MiB; 125; 21 MiB, mostly results |
| Snapshots wrote, for each write | 174 bytes, of which 40 are its result, in 0.85 µs |
| Loading from the page cache | 0.8 s on one thread |
| Applying a write with a UUIDv7 | 1.2 to 1.6 µs |
| With a UUIDv4, the runs in the page cache | 6.0 to 6.3 µs, with 1.6 reads |
| The same after the runs were dropped from the cache | 230 µs |

3,000 simulator seeds passed, with runs of a few entries, bit flips on disk and downloads; in 404 of them a fingerprint refused a retry.

## What stands in the way

- **The full bound was not run.** By these figures, 30 GB add about 80 s to a start, and a download or backup copies them. A load could skip the runs if a part held their index and sums, and scrub them later.
- Once the runs exceed the page cache, a write with such an id waits for two to five reads in turn, about 0.3 to 0.7 ms here. That allows a few thousand such writes a second, and later writes of the partition wait meanwhile.
  Reading the blocks of a batch at the same time would lift that.
- A node does not check that its disk can hold the bound. A full disk halts it, and the disks of a cluster fill together.
- The source of a slot move keeps the moved fingerprints, and the target holds those that arrive between two snapshots in RAM.
