# Configuring the peers fairly

**Problem.** A comparison says little if a peer is limited by its client or by a default setting.

The figures for the settings are single 3 s runs with 10,000 memories, on 8 vCPUs of which other processes used 53 to 92%. Only large
differences in CPU per request mean much. The results are [further down](#the-comparison-on-an-idle-machine).

## Redis

| Workload, at saturation | Setting | Requests/s | CPU µs per request |
|---|---|---|---|
| `steady` | `VSIM` on a thread per search, the default | 1,208 | 568 |
| `steady` | `VSIM NOTHREAD` (chosen) | 9,994 | 156 |
| `point` | 2 I/O threads; the primary and two replicas sync | 22,415 | 17.3 |
| `point` | 2 I/O threads; three replicas sync | 17,904 | 18.6 |
| `point` | 1 I/O thread; three replicas sync (chosen) | 132,354 | 2.8 |

- The first guess, 2 I/O threads on 8 cores, lost. Contention for cores may explain all of that, so the count can be overridden.
  The `steady` rows also had 2.
- Syncing three replicas instead of the primary gained nothing at saturation. At 2,000 requests/s it gave a recall p50 of
  29 ms against 151 ms, as expected when the main thread does not wait for the disk. It was chosen for the latency limit.
- Reasoned, not measured: `EF 32` trades search accuracy for speed, in Redis's favor; a loaded function replaced `EVAL`,
  which sent and hashed the script for every write; indexes that a workload never reads are not maintained.

## The client (reasoned)

Lettuce, jetcd and SOFAJRaft's RPC client each have their own threads, which compete with the nodes for cores, and they
send one command per request. One driver on the generator's event loop instead combines requests into `MGET`, `MSET` or a
transaction. That is the cheapest path that each server offers, and it keeps reads linearizable where they were.

## SOFAJRaft and etcd

| `point` at saturation, after a 2 s warm-up | Requests/s | CPU µs per request |
|---|---|---|
| SOFAJRaft, ZGC | 10,667 | 206 |
| SOFAJRaft, Parallel GC (chosen) | 32,418 | 101 |
| SOFAJRaft, ZGC, reads only on the leader | 29,264 | 62 |
| etcd | 35,616 | 34 |

The JVMs were probably still compiling, so these rows do not settle either choice.

- Reads go to all nodes through ReadIndex. Lease reads would be faster but depend on clocks, which relaymem's do not.
  Leader-only reads looked cheaper above, and should be measured again on warm nodes.
- An etcd follower forwards writes to a dead leader without an error. The client therefore shortens its timeout to 250 ms
  during a failover, so that the write gap measures the election and not the client.
- etcd is 3.4.16, the newest build that was available from conda-forge. Later versions may be faster.

## The comparison on an idle machine

This is the first comparison; [measurements.md](measurements.md#beside-redis) has a later one. The systems ran one at a time on 8
vCPUs. The first round at saturation ran on one virtual machine; the repeats and most fixed rates ran on a second of the same type.

The five nodes and the generator shared 8 vCPUs of a virtual machine with 32 AMD EPYC vCPUs, 128 GiB and a virtual disk.
Steal time was under 0.1%, and relaymem was at commit `51148a6`. No completed run had a failed request or a wrong answer.
Runs last 8 s, so they say little about snapshots or compaction.

```sh
# Redis and etcd use warmup_seconds=4. For a fixed rate, replace --saturate with --rate N.
taskset -c 0-7 ./relaymem bench --workload point --saturate --duration 8 --set warmup_seconds=12
taskset -c 0-7 ./relaymem peers sofajraft --workload point --saturate --duration 8 --set warmup_seconds=12
```

### At saturation

Thousands of requests/s, one figure for each run. The ratio is that of the medians.

| Workload | relaymem | Redis | SOFAJRaft | etcd | relaymem / best peer |
|---|---|---|---|---|---|
| `steady` | **397, 373, 389** | 26.9, 27.7, 25.2 | no search | no search | 14 |
| `point` | 740, 712, 925 | **1247, 1261, 1313** ¹ | 523, 499, 573 | 126, 127, 130 | 0.59 |
| `write-only` | 101, 119, 125 | **308, 345** | 164, 166 | 64, 65 | 0.37 |
| `many-clients` | **140, 145** ¹ | 21, 23 ² | 62, 54 | 16 ³ | 2.5 |

1. The generator's two threads were over 90% busy, so this is a lower bound.
2. With `RELAYMEM_REDIS_IO_THREADS=3`. One run with the default gave 18.
3. With 30,000 memories. A run with all 300,000 was stopped after 85 s, during its final checks.

CPU µs per request in those runs, over the five nodes:

| Workload | relaymem | Redis | SOFAJRaft | etcd |
|---|---|---|---|---|
| `steady` | 13.8 to 14.7 | 122 to 129 | | |
| `point` | 5.4 to 7.4 | 1.9 to 2.0 | 10.3 to 12.2 | 53 to 54 |
| `write-only` | 33 to 41 | 11 to 12 | 32 to 34 | 101 to 104 |
| `many-clients` | 33 to 35 | 193 to 214 | 91 to 108 | 379 |

### At fixed rates

One run each. The highest rate within the limits was not searched for.

| Workload | System | Requests/s | Recall p99, ms | Write p99, ms | Within the limits |
|---|---|---|---|---|---|
| `point` | relaymem | 100,000 | 1.3 | 3.1 | yes |
| `point` | relaymem | 300,000 | 3.3 | 6.2 | yes |
| `point` | relaymem | 500,000 | 4.1 | 6.7 | yes |
| `point` | Redis | 100,000 | 0.8 | 2.5 | yes |
| `point` | Redis | 500,000 | 1.3 | 3.5 | yes |
| `point` | Redis | 900,000 | 4.0 | 7.7 | yes |
| `point` | SOFAJRaft | 10,000 | 8.3 | 7.6 | no |
| `point` | SOFAJRaft | 100,000 | 12.2 | 9.1 | no |
| `point` | SOFAJRaft | 300,000 | 26.9 | 21.8 | no |
| `point` | etcd | 2,000 | 10.8 | 11.0 | no |
| `point` | etcd | 10,000 | 29.7 | 21.5 | no |
| `point` | etcd | 50,000 | 60.7 | 39.7 | no |
| `steady` | relaymem | 200,000 | 6.2 | 7.8 | no |
| `steady` | relaymem | 280,000 | 8.4 | 9.2 | no |
| `steady` | Redis | 5,000 | 2.3 | 6.1 | yes |
| `steady` | Redis | 12,000 | 4.3 | 11.3 | yes |

### Conclusions

The goal was twice the best peer on four workloads. At saturation it is met on `steady` (14 times) and `many-clients`
(2.5 times), and **missed on `point` (0.59) and `write-only` (0.37)**. The ratios within the limits are not established,
because only a few fixed rates were run.

- **`write-only`.** relaymem's nodes used 4.1 to 4.4 cores and the generator 0.4, so over 3 of the 8 cores were idle. That
  fits a limit in each node's replica thread, but these runs were not profiled. The peers maintain no tag or vector index
  here, and Redis and SOFAJRaft take no snapshots. SOFAJRaft's higher rate came with a p99 of 216 to 224 ms, against
  relaymem's 47 to 61 ms and Redis's 16 to 21 ms.
- **`point`.** Redis answers up to 256 recalls with one `MGET` and contacts no replica. relaymem parses each recall and runs
  a read barrier. The share of each difference was not measured. relaymem's runs spread from 712,000 to 925,000 requests/s
  for an unknown reason.
- **`steady`.** relaymem missed the 5 ms recall limit at 200,000 requests/s (p99 6.2 ms) and at 280,000 (8.4 ms), after a
  12 s warm-up instead of the default 20 s. No lower rate was run. Redis met the limits at 12,000.
- **Redis's I/O threads.** Three threads instead of one lowered `point` from 1,247,000 to 1,103,000 requests/s, and raised
  `many-clients` from 17,600 to 20,700 (one run each). The table uses the better setting for each workload. Why Redis is this
  slow on `many-clients` was not investigated; the cause may be in our client, which sends `WAIT` and `WAITAOF` for each write there.
- **SOFAJRaft and etcd** missed the recall limit at the lowest rates tried, 10,000 and 2,000 requests/s, where they already used 5.9 and 4.1 cores.
- **Incomplete.** etcd's full-size `many-clients` run reached an 85 s timeout during the final checks and gave no report. Time
  ran out before a third run of `many-clients` and of the peers' `write-only`.
- No completed run had a wrong answer. None had a failover, so they say nothing about the SOFAJRaft problem below.

## Open problems

One 9 s run of `main-job` at 500 requests/s for each:

- SOFAJRaft returned one wrong answer of 10,945: a memory was absent 1.7 s after its write was acknowledged. The final
  read-back was correct. Reading the library's ReadIndex path and our node revealed no cause. It may be in either.
- etcd's write gap was 1.2 s, but requests took up to 5 s after the restart. The likely cause is that our client sends
  to a member that accepts connections before it serves them.

## Each peer in its best configuration

With five CPUs a node, four idle replicas would make Redis look worse than it is. `--replica-recalls` spreads recalls over all nodes. A
write then waits for all four replicas, because a recall on a fourth, lagging one would fail the freshness check; the price is that no
replica may be down. I/O threads now follow a node's own CPUs instead of the machine's.

I/O threads lost on `point` and won on `many-clients` above, so `peers/saturation.sh` tries the candidates instead of assuming one.
On `steady` and `many-clients` it tries only replica recalls, because searches fill the main thread (reasoned). conda-forge's Valkey 9.1.0
has no vector search, so it runs `point`, `write-only` and `many-clients-by-id`.

The script ran `point` and `steady` for 1 s on 1,000 memories, without a wrong answer. The generator then used several times the CPU of
Redis, partly for its JIT compiler, so the summary prints its cores.

## On a faster host

Commit 7e8274f on 8 of 32 vCPUs, in thousands of requests/s. The manual has a later comparison on a host of half that speed. The ratios at saturation
are alike, but within the limits they are not: `point` had 0.77 here.

| Workload | Saturation: relaymem; best peer | Within the limits: relaymem; Redis |
|---|---|---|
| `steady` | 350, 478, 468; 27.4, 24.5, 30.4 | 221, 335, 361; 7.0, 6.8, 9.1 |
| `point` | 912, 955, 962; 1391, 1185, 1544 | 704, 737, 708; 848, 915, 972 |
| `write-only` | 105, 114, 140; 304, 329, 373 | 77, 64, 88; none, 277, none |
| `many-clients` | 157, 137; 37, 43, 37 (SOFAJRaft) | 104, 86; none |

In separate runs, SOFAJRaft saturated at 499 to 573 on `point` and 164 to 166 on `write-only`, and etcd at 126 to 130 and 64 to 65. On `many-clients`, Redis
reached 17 to 24 and etcd 16.

## Commit 897bbf5 on a slow host

Thousands of requests/s, first at saturation and then within the limits.

| Workload | relaymem | Best peer | Ratio |
|---|---|---|---|
| `steady` | 302, 258, 219 | Redis: 15.2, 13.1, 11.3 | 20 |
| `point` | 415, 365, 296 | Redis: 571, 480, 496 | 0.74 |
| `write-only` | 74, 50, 69 | Redis: 134, 137, 145 | 0.5 |
| `many-clients` | 73, 77, 62 | SOFAJRaft: 23.1, 26.7, 22.6 | 3.2 |

| Workload | relaymem | Best peer | Ratio |
|---|---|---|---|
| `steady` | 89, 114, 122 | Redis: 2.6, 2.3, 2.3 | 49 |
| `point` | 231, 178, 229 | Redis: 68, 34, 108 | 3.3 |
| `write-only` | 17.8, 26.1, 31 | Redis: 28.0, 20.8, 28.2 | 0.93 |
| `many-clients` | 21.4, 29.2, 27.9 | Not repeated; earlier searches found no such rate | |
