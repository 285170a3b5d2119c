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

[docs/peers.md](../docs/peers.md#results) has every run, the commands and the hardware. The systems ran one at a time on 8
vCPUs. The first round at saturation ran on one virtual machine; the repeats and most fixed rates ran on a second of the same type.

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
