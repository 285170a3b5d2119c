# Figures of operations

The operator's pages once held these tables. They were measured on different commits, so they do not describe one build, and the manual keeps its current figures in
[one page](../docs/performance.md). They are kept here with their methods, as the pages stood at 11c360d9. Where a section names no commit, the page did not record one.

## Idle and lightly loaded nodes

At 3,500 requests/s a cluster, a node with 37,500 small namespaces used 0.28 of a core. The cost of a request falls as the
rate rises, because requests share system calls and fsyncs; see [performance](../docs/performance.md).

An idle node in `shadow` uses 0.5 to 0.8% of a core after it has served requests, and 0.6 to 0.8% in its tenth minute if it has served none
(three nodes, over 60 s). In its second minute it uses 1.2 to 3.0%, half of it to compile its code.

Under a stream of 4 MB batches, a node runs a full collection of about 50 ms every 0.7 s. The class archive takes 55 MB, and saves each start 1 to 2 s of CPU time.

## A fleet, and ten times that fleet

This table is calculated, not measured.

| | Today | Ten times, more clusters | Ten times, larger nodes |
|---|---|---|---|
| Users; data before replication | 3 million; 1.6 TB | 30 million; 16 TB | 30 million; 16 TB |
| Peak requests/s | 280,000 | 2.8 million | 2.8 million |
| Clusters; machines | 80; 400 | 800; 4,000 | 200; 1,000 |
| Data on a node | 20 GB | 20 GB | 80 GB |
| Peak requests/s of a mean cluster | 3,500 | 3,500 | 14,000 |
| Slots of a cluster | 204 or 205 | 20 or 21 | 81 or 82 |
| `CLUSTER NODES` reply; queries behind it | 50 KB; 79 | 500 KB; 799 | 125 KB; 199 |
| Connections of a client that uses every cluster | 400 | 4,000 | 1,000 |
| Migration with `--observe 300` | 45 minutes | 55 minutes with `--wave-size 80` | 55 minutes with `--wave-size 20` |
| Machines to replace in a year, if 3% fail | 12 | 120 | 30 |

Clusters share nothing, so their throughput adds up. These limits come first at ten times the size:

- Restart, recovery and backup times grow with the node. No node above 14.5 GB has been run.
- A node accepts 20,000 connections by default, and each client process opens one. Clients need a descriptor for every node.
- A client that refreshes the topology from every node, as Lettuce does by default, would read 2 GB at 800 clusters. See
  [Redis clients](../docs/clients/redis.md).
- One namespace never spans clusters, so the busiest user must fit within one cluster's throughput.

## 80 clusters on one machine

```sh
sudo bench/fleet-migration.sh /var/tmp/fleet 280000
```

This starts 80 clusters of five processes and loads 3 million namespaces of about one memory. It then migrates the fleet under the
default request mix, while ten leaders are paused for 8 s and ten nodes are killed, in 20 clusters. It needs 32 cores,
over 64 GiB of RAM and 20 GB of disk. These are single runs on one virtual machine with 32 AMD EPYC vCPUs and 64 GiB:

| Migration on commit 897bbf5 | 280,000 requests/s |
|---|---|
| Time for all 80 clusters | 93 s |
| Wrong answers; digests | 0 of 71.0 million; equal |
| Failed requests in the timed part | No recall; 567 of 5.4 million writes |
| Recall p99; write p99 | 131 ms; 795 ms |
| Write gap: median cluster; worst | 1.0 s; 8.8 s |
| Worst cluster's recall p99; write p99 | 189 ms; 9.9 s |

On a host that was a third slower, loading the data timed out. 64 GiB leaves no margin: on commits 96734447 and 55034071, the memory ran out before the report.
On 11b7286b, with a tenth of the namespaces at 100,000 requests/s, all 80 clusters reached Raft. The killed nodes then needed over the script's 120 s to restart, so that run has no report either.

| Offered for 12 to 13 s, with 60,000 active namespaces and no faults | 20,000 | 40,000 | 60,000 | 100,000 | 150,000 | 280,000 |
|---|---|---|---|---|---|---|
| Answers/s | 20,033 | 39,969 | 59,878 | 99,834 | 149,669 | 278,384 |
| Recall p99, ms | 9 | 26 | 58 | 89 | 122 | 181 |
| Write p99, ms | 15 | 35 | 232 | 305 | 365 | 545 |

The cores are the limit. Each node gets 0.08 of one and has no requests to batch, so 40,000 requests/s already occupy 28 cores.
Higher rates are served only because requests queue into batches. Elections then overtake each other, which causes the longest gaps.

[The journal](fleet-scale.md) has the other runs, and one on separate machines.

## Catching up

Three nodes with snapshots of 3.6 GB shared 20 busy AMD EPYC vCPUs and one disk, under 30,000 writes/s of `bench`, in two runs:

| Follower | Until it served | Downloads |
|---|---|---|
| Killed, and started 40 s later | 26 and 18 s | 0 and 0 |
| Wiped, behind a link of 500 Mbit/s | 85 and 75 s | 1 and 1 |

## Resident memory

These are single runs of three nodes with default settings, filled to 83 to 91%, after three minutes of
`bench --dir D --workload steady --rate 3500`. In the last column, the 37,500 namespaces were replaced by texts of 9 KB. The highest
figure there is one node's, and probably includes log buffers that were not yet freed.

| Resident MiB | 1.25 times `max-memory` + 150 MB | 37,500 namespaces | 4 namespaces | After a change of sizes |
|---|---|---|---|---|
| `200m` | 393 | 431 to 439 | 455 to 458 | 450 to 528 |
| `1000m` | 1,393 | 1,420 to 1,425 | 1,389 to 1,391 | 1,450 to 1,973 |
| Peak, with the bulk load: `200m`; `1000m` | | 553; 1,592 | 543; 1,645 | 702; 2,536 |

`RELAYMEM_NODE_JVM_OPTIONS=-Xmn24m` saves about 38 MiB. It raises the leader's time in garbage collection from 0.4% to 1.0% at
280,000 requests/s, so use it only for small nodes at low rates.

## Large nodes

The largest measured node held 14.5 GB (25.5 million memories).

```sh
bench/large_nodes.py --gigabytes 6    # by default the most that fits, up to 20
```

The script gives three nodes four CPUs each, and loads 37,500 namespaces. Under 30,000 writes/s and 30,000 recalls/s, all checked, it hands off, kills a follower for 10 s, wipes the other,
and takes a backup. It needs 5.5 times a node's size in free disk space, plus 20 GB. **The nodes share one machine and disk.**

| One run on 32 AMD EPYC vCPUs; the disk writes 3.1 GB/s | 11 GB | Seconds outside the limits |
|---|---|---|
| Wrong answers, failed requests | 0 of 70 million, 0 | |
| Bulk load | 119 s | 4 of the next 8 |
| Write gap at the handoff | 29 ms | 1 of 6 |
| Restart until it serves; of that, loading; downloads | 17.5 s; 13.5 s; 0 | 2 of 31 |
| Wiped node until it serves; downloads | 27 s; 1 | 16 of 35, with a write p99 of up to 32 ms |
| Backup | 97 s | 11 of 102, with up to 81 ms |
| Highest resident memory | 16.4 GB | |

The following single runs had 35,000 requests/s, and three nodes that each could use all of 32 AMD EPYC vCPUs, on one virtio disk with ext4. They used `bench/large-node.sh` of commit 897bbf5; the 14.5 GB column
combines two runs of earlier code, which loaded a snapshot only after its transfer.

| | 200 MB | 4 GB | 14.5 GB |
|---|---|---|---|
| The disk's direct reads and writes, GB/s | 2.3, 1.3 | 2.5, 1.2 | 3.2, 2.6 |
| Wrong answers, failed requests | 0, 0 | 0, 0 | 0, 0 |
| Recall and write p99 of the whole run, ms | 1.1, 4.5 | 1.1, 9.1 | 2.4, 13.7 |
| The same during the leader's compaction | 0.9, 2.8 | 0.9, 5.5 | 1.1, 6.3 |
| The same while the wiped node recovers | 2.3, 10.5 | 2.2, 7.8 | 3.7, 20.6 |
| Write gap at the handoff, ms | 5.4 | 3.1 | 7.2 |
| Longest write gap, ms | 26.3 | 56.0 | 36.3 |
| Compaction, s | 0.8 | 9.8 | 28 |
| Restart until it serves, s | 8.0 | 8.1 | 14.5 |
| Of that, loading the snapshot, s | 1.0 | 3.1 | 11.6 |
| Wiped node until it serves, s | 8.4 | 8.4 | 31 |
| Of that, the transfer and the load, s | 1.1 | 5.6 | 29 |
| `backup create`, s | 3.9 | 28 | 134 |
| `backup verify`, from the page cache, s | 0.8 | 1.0 | 2.6 |
| `cluster up --restore` of three nodes, s | 5.1 | 19 | 77 |
| Resident memory of the restarted node, GB | 0.66 | 5.6 | 18.7 |
| The highest of a node that did the bulk load, GB | 0.84 | 6.5 | 19.8 |
| Largest data directory, GB | 0.29 | 4.1 | 14.8 |

- At 4 GB, the snapshot loads at 52% of the disk's read rate. The whole restart reaches 20%, because the measured build spent
  8 s at both sizes on a longer warm-up. Loading costs about [3 s of CPU time for each GB](figures-of-internals.md#writes-and-snapshots), on all cores.
- The transfer and load run at 59% of the disk's write rate, and the whole recovery at 39%.
- The second in which the follower was killed and its files were deleted exceeded the limits: p99 was 14 and 76 ms at 4 GB. That disk
  also held the other nodes' WALs, and with three nodes every write needs both of those. Separate disks were not measured.
- A node whose snapshot has many deltas loads and transfers up to twice as much.

## Stopping a leader

The longest pause in writes when the leader ends, with no failed request:

| Leader | SIGTERM | SIGKILL |
|---|---|---|
| Lease holder, 1 s lease | 30 to 45 ms | 1,102 ms |
| Raft leader | 40 to 72 ms | 144 ms |

These come from one run of `bench --workload steady --rate 3500` with 30,000 memories and, in each phase, two `stop_leader`
events and one `kill_leader`, on 8 virtual cores of which other work used 60%.

## Rolling restarts and upgrades

The longest time without an acknowledged write during a restart of five nodes, with no failed request:

| From, to | Runs in `raft`, ms | One run in `legacy`, ms |
|---|---|---|
| 1da26b19, 1da26b19 | 50, 32, 44, 20 | 46 |
| 1da26b19, this release | 34, 32 | 63, during an fsync of 77 ms |
| This release, this release | 50, 33, 23, 37, 22 | 35 |

The load was `bench --workload steady --rate 3500` with 30,000 memories, on 12 of 32 AMD EPYC vCPUs of a busy machine; a second client wrote every 2 ms and measured the gaps. A restart took 15 to 22 s.

## Gray failures

Five nodes served `bench --workload steady --rate 3500` with the Java client on 12 AMD EPYC vCPUs, with their data on tmpfs and 1 ms added to each fsync. Each fault lasted 7 or 8 s, and ran once. Packets were dropped
with `nft`, fsyncs delayed with `LD_PRELOAD`, and processes stopped with SIGSTOP. A second is outside the limits if its recall p99 exceeds 5 ms or its write p99 15 ms. Three controls had 0, 1 and 1 such seconds.
**No request failed, and no answer was wrong.**

| Fault | On the leader: seconds outside; new leader after | On one follower: seconds outside | On two |
|---|---|---|---|
| Each fsync takes 20 or 100 ms | 0; stays | 0 | 0 |
| 500 ms | 1; 1.1 s | 0 | 0 |
| 1 s | 1; 1.1 s | | |
| Stopped for 50 of every 100 ms | 2; 1.0 s | 0 | |
| For 20, with a write p99 of 24 ms | All; stays | | |
| For 10, with a write p99 of 13 to 19 ms | 0 to 3; stays | | |
| Four busy loops on its CPU | 2; 1.3 s | | |
| 1% or 5% of its packets are lost | 1; 0.7 and 0.6 s | 0 | |
| Receives nothing from its peers | 1; 0.3 s | 2 | |
| Its peers receive nothing from it | 1; 0.2 s | | |
| One or two of its four links are down | 0; stays | | |
| Three are | 1; 0.8 s | | |
| Cut off for 1 of every 2 s | 1; 0.1 s | 0 | |
| Unreachable from clients | 1; stays, and a follower forwards | 0 | |

With all nodes stopped for 40 of every 100 ms, the leader stayed. With 2% loss on every link, it changed once.

## Tokens, TLS and bad input

Nodes and load generator shared 8 cores of an AMD EPYC, at 5,000 requests/s. All runs used 30,000
memories and 8 to 12 s of warm-up: `--set 'namespaces=[{"count":100,"memories":300,"traffic_weight":1}]'`.

**TLS and tokens.** A plain and a secured cluster of three nodes ran one after the other, under
`bench --dir D --workload steady --rate 5000 --duration 6 --protocol P`. Each cell is one run. At this rate few requests
share a TLS record, so the cost per request is near its maximum.

| | RESP, plain | RESP, secured | HTTP, plain | HTTP, secured |
|---|---|---|---|---|
| Nodes' CPU per request, µs | 419 | 440 | 372 | 432 |
| Load generator's, µs | 99 | 118 | 128 | 160 |
| Recall p50, ms | 0.58 | 0.69 | 0.70 | 0.84 |
| Recall p99, ms | 1.6 | 1.9 | 1.6 | 2.2 |
| Write p50, ms | 2.0 | 2.0 | 2.1 | 2.4 |
| Write p99, ms | 4.3 | 3.9 | 4.4 | 5.8 |

A handshake takes about 0.5 ms of the node's CPU.

**Other clients during bad input.** `bench --workload bench/workloads/bad-input.json --rate 5000` sends the leader of five
nodes 14 bad requests of up to 4 MiB, 800 incomplete ones, and two pipelines whose replies are never read, within 9 s. For the
last column, 1,000 clients twice connected to the leader with TLS at once, and closed at once, during 8 s of `steady`.

| Measure | Bad input, two runs | TLS handshakes |
|---|---|---|
| Slowest refusal, including the upload; all handshakes | 136, 108 ms | 1.6 s |
| Failed requests of other clients | 0, 0 | 0 |
| Their recall p99 | 3.0, 3.4 ms | 3.3 ms |
| Their write p99 | 11.7, 15.0 ms | 8.5 ms |
| Their write p99 in the worst second | 27, 34 ms | 19 ms |

**A reconnection storm.** 10,000 TLS clients connected to the leader of three nodes at once, and retried 100 ms after each timeout. Other clients sent 10,000 requests/s.
Each node had 4 vCPUs of an idle machine with 32, and seven storms followed each other. In a backlog, the newest handshake starts first, and an abandoned one is dropped.
From four `io_threads` on, one client loop does no handshakes.

| The clients' timeout | 3 s, four storms | 1 s, three storms |
|---|---|---|
| All served after, s | 3.4 to 5.4 | 4.6 to 4.9 |
| Other clients' recall p99 meanwhile, ms | 3.4 to 4.5 | 3.2 to 3.8 |
| Their write p99, ms | 8 to 16 | 21; 63 in the two with a full collection |
| Longest collection pause, ms | 30 | 38; 115 |

- Each storm leaves garbage. A full collection with 10,000 open connections stops the node for about 250 ms. A leader announces it, so no election follows, but writes wait.
- Large requests and thousands of new connections lengthen collection pauses, to at most 18 ms in the bad-input runs. A
  continuous flood of 4 MiB requests was not measured.
