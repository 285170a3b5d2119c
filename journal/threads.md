# Threads of a node on many cores

**Problem.** One event loop per node is full near 400,000 requests/s, and the target on 32 cores is 1,400,000.

| Option | Node property in commit `f319bf7` | Design |
|---|---|---|
| Shared | none | One writer. Every loop, including the replica's, executes the recalls of its own connections. |
| Dedicated | `-Drelaymem.dedicated=true` | The same, but the replica's loop has no client connections. |
| Partitioned | that, and `-Drelaymem.partitioned=true` | After its barrier, a recall goes to the one client loop that owns its namespace. The encoded reply goes to the connection's loop. Both steps are batched. |

Only the execution of recalls on unordered connections was partitioned. Writes were still applied by the replica's thread,
and the engine still took its locks. Partitioned applying was not built.

Virtual machines with 32 AMD EPYC vCPUs and Linux 6.18 ran five nodes and the generator; `steady`, 6 s after a 10 s warm-up.
In that commit: `python3 bench/compare_variants.py "0-31/dedicated loops=4/--rate 400000 --threads 4"`. Each number is one
run, and no run had a wrong answer.

## At 400,000 requests/s, with four generator threads

| Design, loops | Recall p50, ms | Recall p99, ms | Write p99, ms | CPU per request, µs |
|---|---|---|---|---|
| Shared, 1 | 3.52 | 23.8 | 7.8 | 14.3 |
| Shared, 2 | 2.25 | 7.6 | 8.5 | 20.8 |
| Shared, 4 | 1.74, 2.10, 1.30 | 6.5, 12.8, 3.8 | 25.9, 14.9, 5.8 | 26.8, 27.7, 26.4 |
| Dedicated, 3 | 1.18 | 3.9 | 5.9 | 26.3 |
| Dedicated, 4 | 1.31, 1.25, 1.17 | 4.2, 4.4, 3.8 | 6.4, 8.2, 5.7 | 29.5, 29.1, 28.9 |
| Partitioned, 4 | 1.61, 1.44 | 5.7, 6.3 | 7.1, 16.5 | 30.9, 30.8 |

The second run of "Shared, 4" included snapshots, which overstates the difference.

At 550,000 requests/s, "Dedicated, 4" had a recall p99 of 7.7 ms with two generator threads (97% busy) and 6.3 ms with four.
Five loops with six generator threads had 12.9 ms, at 1.9% steal time.

## At saturation, with 16,384 requests in flight and eight generator threads

| Design, loops | Traffic | 1,000 requests/s | Replica thread, % busy | Other loops, mean and highest % |
|---|---|---|---|---|
| Shared, 4 | 4,096 in flight, five generator threads | 543 | 92 | 43, 48 |
| Shared, 4 | | 683 | 94 | 55, 62 |
| Dedicated, 5 | | 686, 640 | 76 | 49, 62 |
| Partitioned, 5 | | 743, 758 | 78 | 54, 85 |
| Dedicated, 5 | `zipf_exponent=3` | 831 | 87 | 61, 63 |
| Partitioned, 5 | `zipf_exponent=3` | 682 | 84 | 45, 96 |
| Dedicated, 5 | `write_weight=1` | 1,467 | 40 | 88, 91 |
| Dedicated, 5 | Only writes | 100 | 60, highest 79 | 1, 10 |

With the hot namespace, recall p99 was 37 ms dedicated and 166 ms partitioned.

## What limits saturation

The write path. Recalls with few writes reach the target, but the target's mix contains 150,000 writes/s, and writes alone
reach 100,000. In that run the busiest replica thread was at 79% and the busiest collector thread, which pauses it, at 20%;
presumably both were the leader's. Every node applies every write on one thread, so more loops do not help. The replica
thread was not profiled on this machine.

- A young generation of 512 MB instead of 32 MB gave 727,000 (one run, 8.7% steal time), so collection is not the main cause.
- With 1,000,000 requests/s offered, replicas fell behind and refused recalls. The goodput was 288,000 for "Shared, 4" and
  558,000 for "Dedicated, 4" (one run each).

## Decision

One writer with concurrent readers stays, and from three loops on the replica's loop serves no clients. That met the limits
in all runs at 400,000 requests/s, where sharing met them in one of three, and it costs 8% more CPU. A local cluster keeps
one loop per 8 cores, which is four here. Four generator threads were the best count tried at a fixed rate.

Partitioning is removed. It gained 13% at saturation, but missed the recall limit at 400,000 requests/s, and lost 18% with
one hot namespace, whose loop was full.

Commit `f319bf7` adds the variants and the script, and commit `49fe2ef` removes them.

## The young generation with four loops

At 800,000 requests/s on 32 cores, the leader's replica thread spends 65 to 80% of its time in `Replica.poll` and sending to peers, 8 to 9 µs for
each write. At 900,000 it falls behind. In a `main-job` of 34 s at 800,000, a young generation of 256 MiB instead of 64 cut the late
recalls from 14.8 to 5.9% (one run each), so a local node now gets 64 MiB for each loop, up to 256. It costs that much resident memory.
