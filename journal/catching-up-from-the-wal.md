# A lagging peer catches up from the WAL

## The problem

A follower of 6 GB that restarted under 30,000 writes/s downloaded one snapshot after another. The source kept the log for it in memory,
within 512 MiB to 1 GiB, and the transfer and load took longer than that log lasted. Any bound in memory only moves the size at which this starts.

## Options

| Option | Verdict |
|---|---|
| The receiver stores the following log in a side file during the download | Not built. It needs a new message and a log that is neither acknowledged nor reported, and does not help a node that is down or loads its own snapshot. |
| The source spools the entries that it drops from memory to a temporary file | Specified, not built. It writes everything twice, in bursts of hundreds of MB from the replica's thread, and a new leader has no spool. |
| Keep the WAL's segments, and read them by index | Chosen: 833c9e5f for the storage, e0166f29 for the protocol. It adds no write, no message and no format, and every node can do it. |

## Design

**Released, but kept.** A snapshot still moves `wal.manifest` past the segments that it covers. Only their reuse waits. So a start replays
no more than before, an old build can open the disk, and a crash simply forgets the retention.

**The index covers one unbroken run.** The WAL holds superseded records, after a truncation or a rewrite, and sending one of those with a commit index would corrupt the
follower. An index that resolves them was designed, and dropped: it starts anew whenever a record does not continue the previous one. A leader never
truncates, so this costs at most one more download, on a node that lost an uncommitted tail and then leads. Two cases nearly escaped:

- The index must follow the appends, not the writes. Otherwise the old branch stays readable while its replacement waits for the disk.
- An installed snapshot can restart the log at the same index in another epoch. Comparing epochs would need a walk over every entry, so the snapshot store clears the index instead.

One entry of the index names up to 256 KiB of batches, which is one message. Each batch's hash is verified when it is read; damage raises the base, and the peer gets a snapshot.

**Bounds.** The retained bytes grow only at a release, so the free space is checked there. It must cover one more snapshot and 1.25 GiB of WAL. A compaction deletes the segments
regardless, because forgetting has a deadline. 32 GiB bounds the index's heap.

## Measurements

Three nodes with 4,875,000 memories (snapshots of 3.4 to 3.7 GB), each configured for 4 cores, and `bench` at 30,200 writes/s and 3,800 recalls/s. They shared one disk and 20 of 32 AMD EPYC vCPUs with other
jobs. The link to the wiped follower was limited with `tc ... htb rate 500mbit`, so that its transfer took a minute, as 20 GB does at 3 Gbit/s. The old code ran once, the new twice.

| Follower | 1da26b19 | Now |
|---|---|---|
| Restarted after 40 s: until it served; downloads | 37 s; 1 | 26 and 18 s; **0** |
| Wiped: the same | Not after 151 s; the third had begun | 85 and 75 s; **1** |
| The leader's WAL segments: peak; 12 s later | 37; 11 | 51 and 50; 11 |

After the wiped node's installation, 2 million entries took about 17 s, close to what the limited link carries. So one read of 256 KiB at a time is enough.
None of 43 million answers was wrong, no request failed, and the digests were equal.

Latency was bad in the first run: recall and write p99 were 344 and 418 ms, and 1 s in the worst second, which was just before the download began. Two nodes had to fsync every write on a disk
that also deleted and rewrote the third's files, and other processes used 56% of the CPUs. In the second run, the worst
second had 21 and 57 ms, no more than before the restart (15 and 55 ms), so the catch-up itself is probably not the cause. We have no such figures for the old code.

## A change of the leader during a download

Only the source knew the position of the download. The other nodes kept the log from the peer's last applied position, or nothing for a new member, so a new leader could need a second download.

| Option | Verdict |
|---|---|
| The peer reports its download's position | It arrives too late if a node has already released the log after it, and it is a new field. |
| The source takes a snapshot before it offers one | The offer can then wait for a rewrite of the whole state. |
| Every node keeps all that it has for a reachable peer that it cannot supply | Chosen, within the snapshot's size. By itself it fails whenever the source's snapshot is older than this node's, which is half of the time. |
| Also keep the log since the previous snapshot | Chosen for snapshots above 1 GiB, where it costs at most 512 MiB. |

`CatchUpTest.newLeaderContinuesADownloadOfAnEarlierSnapshot` fails without either rule. With real nodes of 6 GB under 30,000 writes/s, the source happened to resign 3 s into a download of 49 s, and the wiped node needed no second one.

`StalledDownloadTest.downloadOutlastsTheLogLimit` had remained an expected failure only because a simulated disk reports no free space by default. With none, no design can keep the log.

## What stands in the way

- A compaction of the source during a catch-up ends it, and a second download follows. So does a restart of every node that retains the log.
- While segments are kept, new ones must be zero-filled instead of recycled, which doubles the WAL's writes.
- A link that is slower than the log never catches up. It then fills the retention to its bound.
- Nodes of 20 GB were not run: three need 100 GB of RAM, and over 120 GB of disk during rewrites.
