# Buffered or direct I/O, and background writes

## Problem

Five nodes share one disk, and each logs 30,000 entries/s of about 450 bytes. Writes wait for fsyncs, and so do recalls
behind a read barrier. Snapshots, segment prewriting and deletions compete for the same device.

## Method

`StorageBenchmark` runs the storage of five nodes in one JVM. Each appends 30 entries per millisecond, and one of them
starts a full snapshot every 2 s, three times the default rate. Machine: a VM with 8 vCPUs and a virtio disk, ext4 mounted
with `discard` and **without a journal**, so nothing here measures journal commits. Builds and tests ran beside every
run (load average 5 to 40). The absolute tails therefore mostly show CPU contention, and only the comparisons mean much.

## First attempt: one run per design

Three alternating rounds of 15 s at `nice -10`, with snapshots of 200 MB. Commit 755bae4 has all variants behind system
properties. "Throttled" is an fsync per MiB plus a pause as long as the I/O took; "paused" is the pause alone.

| WAL | Background | CPU per sync, µs | Sync p50, µs | Sync p99, ms | Snapshot, s |
|---|---|---|---|---|---|
| buffered | buffered | 164, 138, 139 | 595, 435, 403 | 5.6, 5.8, 6.0 | 1.0, 1.2, 0.9 |
| buffered | buffered, throttled | 152, 135, 145 | 571, 349, 475 | 4.5, 3.6, 5.5 | 2.8, 0.9, 3.9 |
| buffered | direct | 176, 152, 135 | 559, 595, 369 | 4.0, 12.1, 2.5 | 0.5, 0.5, 0.4 |
| direct | direct | 135, 122, 128 | 519, 483, 559 | 3.8, 5.3, 5.2 | 0.5, 0.5, 0.5 |
| direct | direct, paused | 134, 123, 122 | 603, 317, 571 | 6.4, 2.2, 4.9 | 1.4, 0.8, 1.2 |

Latency varied more between rounds than between designs, so this decided nothing.

## Second attempt: the designs within one run

A temporary change, not committed, gave some nodes direct and the others buffered WAL writes, swapped them for a second
run, and rotated the background design with each snapshot (128 MB). Each run took 40 s.

| WAL | Sync p50, µs | Sync p99, ms | CPU per sync, µs |
|---|---|---|---|
| buffered | 515, 397 | 14.7, 6.6 | 142, 142 |
| direct | 535, 379 | 15.9, 6.2 | 134, 126 |

The CPU column divides the whole run's CPU time by the syncs after its first 3 s, so both rows are slightly high.

| WAL syncs during | p50, µs | Share over 3 ms, % |
|---|---|---|
| no snapshot | 469, 361 | 10.1, 3.3 |
| a buffered snapshot | 587, 555 | 13.9, 11.2 |
| a buffered, throttled snapshot | 667, 419 | 14.0, 2.7 |
| a direct snapshot | 743, 583 | 15.1, 5.4 |
| a direct, paused snapshot | 481, 481 | 8.1, 4.4 |
| the deletion of files | 959, 943 | 21.7, 16.5 |

## Decisions

- **The WAL is buffered.** Latency is equal. Direct writes save 8 to 16 µs of CPU per sync, under 0.1 core at 5,000
  syncs/s. Against that, they need a JDK option that compiles without a warning only through reflection, and a fallback
  for file systems without them. They also bypass the page cache, so a power-loss test that drops the page cache could
  not catch a build without fsync. Commit e7e3398 removes them.
- **Background writes are buffered and throttled** (snapshot parts later [became direct](large-nodes.md)).
  Throttling lowered p99 in all three rounds of the first attempt, and
  removed the snapshot's effect in one run of the second, but not in the other. Direct writes with pauses did about as
  well, and would need the same fallback. The cost is a snapshot that takes up to four times as long. The final code
  pauses only for the duration of the fsync, because copying into the page cache does not occupy the device; that
  variant was not compared separately. One run of it at load average 37, without `nice`, gave 146 µs of CPU per sync, a
  sync p50 of 775 µs and p99 of 14.8 ms, and 2.5 s per snapshot.
- **Segments are recycled.** Deletion disturbs fsyncs most, probably through discards. At a steady load the WAL deletes
  little and writes no zeros. Replaced snapshot parts are still deleted at full speed; deletions overlapped 1 to 3% of the
  syncs above. Truncating them in steps is the next thing to try.

## Wrong guess

Prewriting in 256 KiB writes may create large folios, which should make each later small write and fsync more expensive.
Prewriting in 16 KiB writes, compared within one run, changed nothing: 201 against 204 µs of CPU per sync, and 196 against
198.

## Open

All of this needs repeating on an idle machine, and on a file system with a journal, where each background fsync of a
growing file forces a journal commit and direct background writes may win.
