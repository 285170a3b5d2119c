# Large nodes and short restarts

## Problem

At 200 MB a snapshot took a second, so nothing bounded what happened meanwhile. Reading the code for 20 GB showed five faults:
the log could outgrow direct memory during a snapshot, a stopped peer pinned 512 MiB on every node, a transfer waited for each
chunk of 256 KiB, one thread loaded the snapshot, and 256 deltas of 16 MiB caused a rewrite of 20 GB.

The steps were 400 MB and 2 GB on 8 busy cores, then 4.5 GB and 14.5 GB on 32 cores. Disk space set the last size. All runs
had the nodes on one disk, so separate machines would answer one open question: whether a recovery disturbs the other nodes.

## Direct I/O for snapshot parts

`dd` of 1,000 MiB on 8 vCPUs under load:

| | Buffered | Direct |
|---|---|---|
| Write and fsync | 442 MB/s, 1.87 s of CPU | 932 MB/s, 0.25 s |
| Write, synced after each MiB | 383 MB/s, 0.80 s | 559 MB/s, 0.34 s |
| Uncached read in 1 MiB | 422 MB/s, 1.95 s | 1,800 MB/s, 0.09 s |
| Uncached read in 256 KiB | | 781 MB/s, 0.26 s |

So parts use direct I/O in blocks of 1 MiB. This reverses [storage-io.md](storage-io.md), which had compared only WAL latency.
Buffered I/O stays behind `-Drelaymem.directIo=false`, for file systems without `O_DIRECT`.

## Snapshot interval

At 30,000 writes/s, an interval of 30 s leaves up to 900,000 entries to replay. `main-job` at 280,000 requests/s, confined to 8
of 32 vCPUs with `taskset`, at commit 94f4b89, in the order run. All five missed the limits and had no wrong answer.

| Interval, parts | Recall p99, ms | Write p99, ms | Limits hold after the restart, s | CPU per request, µs | Resident, MiB |
|---|---|---|---|---|---|
| 30 s, buffered | 62 | 29 | 14.3 | 18.7 | 4,916 |
| 30 s, direct | 38 | 33 | 12.2 | 18.4 | 4,535 |
| 10 s, direct | 30 | 23 | 9.0 | 18.2 | 3,855 |
| 10 s, direct | 24 | 27 | 7.9 | 18.0 | 3,864 |
| 30 s, direct | 175, and 336 failed | 83 | 18.9 | 18.2 | 4,692 |

The default became 10 s. The expected cost of three times as many snapshots did not show in CPU or in write p99. Loading the
snapshot of about 200 MB took 1.7 to 1.8 s in every run, about half of the 3.7 to 4.7 s until the node answered; at the rate
of a long load it would take 0.7 s, so most of it is probably cold code.

Turns follow the wall clock. Counting from each process's start, as before, lets restarts align them (reasoned).

## Loading

One thread restored 1.8 million memories (1 GB) in 3.75 s of CPU. The profile is flat: quantization, hashing, hash tables and
page faults. So the namespaces are hashed to threads that each build a private state, whose allocator chunks the real state
then adopts. Locks around shared allocators would have slowed the apply path, and storing the indexes would have tied the disk
format to addresses (both reasoned). Request ids come first in the snapshot, so that one more thread indexes them meanwhile.

| Design | Load | Disk read rate |
|---|---|---|
| One thread, 1 GB, 8 busy cores | 0.28 GB/s | page cache |
| 4 threads, the same; 7.6 s of process CPU against 5.4, with a profiler | 0.44 GB/s | page cache |
| 6 threads, 2 GB, 8 cores at load average 20 to 40 | 0.11 GB/s | 2.2 GB/s |
| 8 threads, 14.5 GB, 32 cores | 1.04, 1.07 GB/s | 2.3 GB/s |
| 12 threads and read-ahead, the same | 1.32, 1.25 GB/s | 3.2 GB/s |
| The same code, 4.5 GB, 10% steal time | 0.56, 0.61 GB/s | 0.96 GB/s |

Wrong guess: reading took 45% of the distributing thread's time, so read-ahead should have nearly doubled the rate. It gained
20%, on a faster disk and with more threads, so its own gain is unknown. That load was not profiled. The candidates are the
distributing thread, which copies each record twice, and first-touch page faults. "The pipeline" below tests them.
Presizing the request-id table was not measured by itself.

## Transfer

A window of 4 MiB gave 0.75 GB/s, and 0.83 GB/s with read-ahead. The earlier design was not measured at this size. The load
followed the transfer, which cost a third of the recovery.

The 4.5 GB run with 10% steal time missed the latency limits (p99 of 8.4 and 15.6 ms), for recalls already in its warm-up.

## The pipeline

At 14.5 GB, a restart ran at 31% of the disk's read rate and a recovery at 18% of its write rate; the aim is half. Profiles of a
snapshot of 1.2 GB on 8 busy vCPUs gave this roofline:

| Stage | Seconds per GB |
|---|---|
| Direct read and write, with `dd` | 0.44 and 1.16 |
| Building records and indexes, over all threads, cold code included | 4.5 of CPU |
| In a download, the snapshot thread: checksums, copies and distribution | 1.0 of CPU, of which the two copies of each record take 0.1 |
| In a download, the replica thread, including its start | 1.4 of CPU |
| First touch of huge pages that a process has just freed | 0.03 |
| The same at another time, probably of pages that the hypervisor had to supply | 3.2 |

Wrong guess: the distributing thread's copies were 1% of its wall time. It spent 30% on reads, which were only one block
ahead, 13% on waking other threads, and 31% on waiting for them. So the copies stay, and these changed:

- **An empty node loads during the download.** The objection was that this destroys the state before the snapshot is verified.
  The load now builds a second state beside the served one, and replaces it at the point where the load used to begin, so the
  protocol is unchanged. A node that has state would hold two copies, and still loads afterwards.
- Reads run three blocks ahead, and a caller that would wait issues a second one. A download writes one block behind.
- Each partition has its own thread instead of a chain of pool tasks, each of which woke another worker. A record allocates two
  objects instead of five.
- Load threads make their chunks resident themselves, in native code. Collections used to wait for their page faults: 63 and
  76 ms in a recovery, and now 18 and 20 ms. The effect on the total was below the noise.

One run each on the otherwise idle machine, with three nodes, 4 load threads and no requests, before the last change. The second
and third changes were not measured apart.

| 1.2 GB | Before | After |
|---|---|---|
| Loading at a restart, s | 2.70 | 2.07 |
| Restart until it serves, s | 5.4 | 4.3 |
| Download and load, s | 4.66 | 2.75 |
| Wiped node until it serves, s | 6.9 | 4.6 |

Cold code costs over a second of every load, whatever its size. A third of the load threads' samples were in C1's profiling code,
whose counters the threads share. The one C2 thread first spent 0.3 s on the JDK's class generator and 0.2 s on the vector scan,
and reached the load's last method about 2 s after the load began. On the busy machine, one thread loaded the 1.2 GB in 4.4 s and
four in 4.3 and 4.9 s. More threads would therefore not help a load of 200 MB, which keeps one; only its request ids, from 16 MiB
on, are indexed by a second. That gain was not measured.

On 32 vCPUs at 4 GB and 35,000 requests/s, the load then ran at 1.10 GB/s, 55% of that disk's read rate, and the download with
its load at 0.59 GB/s, 53% of its write rate. The state was installed 0.1 s after the download's commit. That disk was slower and
the snapshot smaller than at 14.5 GB, where loads had run at 1.25 GB/s, so these shares do not measure the gain. Counted until
the node serves, both still miss half: 18% and 37%. The start of the JVM and the warm-up take the rest.

## Backpressure (reasoned, and tested in `LogBudgetTest`)

- Refusing on the leader alone leaves a slow follower unbounded.
- Dropping entries on followers alone makes the leader lose its quorum when a majority is full, which causes elections.
- Reading old entries back from the WAL would remove the limit, but needs a second, asynchronous replication path.

So nodes report a full log, the leader refuses writes if it needs such a node, and a follower drops entries only 25% later.
Only committed entries count, because a node can always free those by itself.

## Open

- Write gaps of 33 to 36 ms occurred in both intervals with a full snapshot at 14.5 GB, and during the recovery. Discards
  of deleted parts are the suspect, although they now come in steps of 16 MiB.
- At 4 GB, the longest write gap was 17 ms during the compaction, and 40 ms while the benchmark deleted a node's files, which
  supports that suspicion. The recall p99 was 7.2 ms during the recovery; its cause was not measured.
- A backup copies at about 140 MB/s: one HTTP request and one throttled fsync for each MiB.
