# Read barrier: two peers, all peers, or the leader

**Problem.** Every linearizable recall waits for a round of peer messages. That round sets the recall latency, and its
messages cost CPU on every node.

| Option | Node property | A round |
|---|---|---|
| Two peers and a hedge | none | Asks the two ring neighbours, and all peers after 2 ms. |
| All peers | `-Drelaymem.askAll=true` | Asks four peers and uses the first two replies. |
| Batched ReadIndex | `-Drelaymem.readIndex=true` | Asks the leader, which confirms a batch of requests with two peers and returns its commit position. |

Commit `f319bf7` has all three. In each, a recall then waits only for the writes to its own namespace.

## Method

Eight cores (`taskset`) of virtual machines with 32 AMD EPYC vCPUs and Linux 6.18; `steady`, 6 s after a 10 s warm-up.
In that commit: `python3 bench/compare_variants.py "0-7/askAll/--rate 150000"`. No run had a wrong answer.

The runs at 150,000 requests/s had the machine to themselves. For the others, four clusters ran at once on separate cores
and one disk, with up to 10% steal time. That was tried at 150,000 too and discarded: it raised recall p99 from 3.9 to 15 ms.

## Results

Each number is one run.

| | Two and a hedge | All peers | ReadIndex |
|---|---|---|---|
| 10,000/s: recall p50, ms | 0.87, 0.66, 0.58 | 0.73, 0.59 | 1.05, 0.95 |
| recall p99, ms | 4.3, 3.0, 2.6 | 4.3, 2.7 | 5.6, 5.9 |
| cores of five nodes | 3.09, 2.95, 2.91 | 3.53, 3.21 | 2.97, 2.78 |
| 150,000/s: recall p50, ms | 1.06, 1.06, 1.01, 0.83 | 0.73, 0.73, 0.80 | 1.69, 1.67 |
| recall p99, ms | 3.9, 5.2, 9.5, 4.2 | 3.6, 3.7, 2.6 | 5.6, 6.6 |
| write p99, ms | 5.3, 6.4, 9.8, 7.8 | 5.8, 5.8, 5.0 | 5.1, 6.4 |
| CPU per request, µs | 31.3, 31.4, 32.5, 30.6 | 33.0, 32.8, 33.1 | 27.0, 26.7 |
| Saturation, 1,000/s: one generator thread | 260, 296 | 264, 268 | 257, 265 |
| two generator threads | 283, 328 | 288, 317 | 299 |

With one generator thread, that thread was the limit (94 to 100% busy), so the row does not rank the options.

**Wrong guess.** Two peers were chosen first to halve the messages. But a node has one round in flight, so under load the
rounds grow larger instead of more frequent, and saturation shows no difference. The likely reason for the latency: a round
waits for the slower of two given peers, and either may be in the middle of executing recalls.

## Decision

Asking all peers is the best option measured: about a quarter less median latency and a lower p99 in every run at
150,000 requests/s, for 5% more CPU there and 9 to 14% at low load.

ReadIndex lost. It saves 14% of the CPU, but its second round trip more than doubles the median against asking all peers,
its leader was 90% busy, and it needs a leader.

Commit `f319bf7` adds the variants and the script, and commit `49fe2ef` removes them.

The barrier then asked all peers; small rounds [no longer do](barrier-rounds.md). Lease reads were rejected without a build: they trust a clock, and a paused holder's
clock can stop.

## Commits from barrier replies

A recall of a busy namespace waited for the leader's commit message, and so for every stall of the leader. Two changes
(ef847f2) depart from the original rules. Any majority's highest position is a barrier, so late replies may lower it. And
three replies that hold an entry from its own epoch are what a leader needs to commit it, so a follower may do the same.

The guess was that this wait caused the tail in ordinary seconds. It did not: [waiting for a CPU](cpu-pinning.md) did.
Switching the change each second within one run gave a median recall p99 of 5.2 ms with it and 5.1 without. Once the loops
were pinned, it gave 3.8 against 4.7 ms, and a median latency of 1.1 against 1.3. It also lets busy namespaces be recalled
while the leader is paused. It costs one byte in a reply, and a second place that commits. The
[leader's commit position](barrier-rounds.md#what-it-gave-up) later replaced the second change.

## A backlog that sustained itself

On 32 cores, `steady` held 900,000 requests/s with a recall p99 of 4.7 ms. In another run, attaching a profiler disturbed it once, and all
recalls stayed late from then on, at a goodput of 828,000. The barrier took 33% of the leader's replica thread. Each poll checked every blocked
recall, and each new recall scanned the unapplied entries through three calls that were not inlined. Both costs grow with the backlog.

A recall that waits only for committed entries now moves to a queue of which only the head is checked, and the scan has no calls (a4df367).

| | Before | After |
|---|---|---|
| `ReadBarrier.poll` in overload, share of the leader's replica thread | 26%, at 900,000/s offered | 11%, at 1,200,000/s offered |
| Goodput of those runs; the second also had the recall prefetch, and a larger generator | 828,000 | 1,128,000 |
| `main-job` at 800,000/s, this change alone, one run each: late recalls in the second of the kill | 30% | 14% |
| Recall p99 of those runs, ms | 5.3 | 5.0 |

The queue is not sorted, so a recall can wait for the entries of an earlier one. A priority queue was not built: it would add about 15
comparisons for each recall exactly when the node is behind.

Switching every 2 s within one run at 800,000/s showed no clear gain in p99 from applying for 0.2 ms instead of 1 ms at a time (6.8 against 6.4 ms), or from write
batches of 80 (6.1) or 320 (8.0) instead of 160. These variants were not committed.
