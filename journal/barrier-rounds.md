# Overlapping barrier rounds

## Problem

With a 10 ms round trip, a recall without probes took 2.55 round trips at p50 and 3.1 at p99. The limit is 2: one to the node, and one
for its barrier. A node had one round in flight, so a recall first waited for the previous round. On loopback the opposite held: nearly
every recall had a round of its own, at eight messages. [Earlier choices](read-barrier.md) were all measured on loopback.

## The round trip

The peer reports, sent every 225 ms, echo the receiver's timestamp, so measuring costs no message. The estimates are the minimum, median
and interquartile range of the last 15 samples. TCP's moving mean was not used: one pause of 8 s would dominate it for many seconds.

## Designs in simulated time

Commit a7d8f9d has all variants and `mvn -pl simulator -am test -Dtest=BarrierVariants -Dsurefire.failIfNoSpecifiedTests=false`; caaa699 removes
them. Each row is 8,000 requests of the `steady` mix on five nodes. Latency is in round trips, with one added for the client. A packet is all
that one node sends to another in one poll, replication included. The simulator has no CPU queues and little jitter.

| 10 ms, 3,500 requests/s | Recall p50 | p99 | Barrier messages per request | Packets |
|---|---|---|---|---|
| One round in flight | 2.51 | 3.02 | 1.14 | 2.37 |
| That, with the leader's commit position | 2.49 | 2.98 | 1.14 | 2.37 |
| A round every 0.1 round trips | 2.01 | 2.43 | 6.22 | 7.44 |
| **That, with the leader's commit position** (also below) | **2.01** | **2.10** | 6.22 | 7.44 |
| Starting up to half an interval early to share a packet | 2.00 | 2.09 | 6.47 | 7.42 |
| That, every 0.2 round trips | 2.04 | 2.17 | 5.52 | 6.23 |
| That, every 0.1, asking only a majority | 2.01 | 2.10 | 3.22 | 4.33 |
| A round for each recall | 2.00 | 2.01 | 7.15 | 8.33 |

| Packets per request (recall p99) | 2.2 ms, 35,000/s | 0.2 ms, 3,500/s | 0.2 ms, 100,000/s |
|---|---|---|---|
| One round in flight | 1.16 (2.98) | 8.31 (2.87) | 2.23 (3.16) |
| A round for each recall | 7.43 (2.03) | 8.31 (2.24) | 6.54 (2.32) |
| At most one in 0.4 ms | 3.44 (2.19) | 8.22 (3.90) | 1.20 (4.06) |
| That, starting early to share a packet | 4.07 (2.15) | 8.17 (3.83) | 1.68 (3.44) |
| That, asking only a majority for fewer than four recalls | 2.44 (2.18) | 4.68 (4.03) | 1.40 (3.66) |

- **Overlap sets the median, and the leader's commit position the tail.** Without it, a recall of a hot namespace waits for the commit of a
  write that a majority already holds.
- **Wrong guess: that sharing messages would pay for the overlap.** A request already leaves in one packet with the replies, appends and
  acknowledgements of the same poll. Starting a round early to meet them shares one of its four packets, and makes rounds more frequent.
  Holding a reply for the sender's next request halves the packets, but adds as much waiting as twice the interval, which halves them too
  (reasoned). So there is no combined message.
- In these variants, the interval applies only to a recall that found a round in flight. Otherwise a client with one request at a time would be limited to 2,500 a second.

## On real sockets

32 AMD EPYC vCPUs, five for each node; `./relaymem bench --workload steady --rate 3500 --round-trip-ms 10`, 8 s after a 12 s warm-up, with a client
without probes. **One run each.** No answer was wrong.

| 10 ms | Recall p50, p99 in measured round trips | Nodes' CPU per request, µs |
|---|---|---|
| Before (6de8c85) | 2.58, 3.07 | 354 |
| **Overlapping rounds (caaa699)** | **2.04, 2.37** | 492 |
| Asking only a majority | 2.03, 2.55 | 463 |

With real jitter, waiting for two given peers costs the tail that the simulator did not show. So only a network with a round trip of at most 1 ms
gets that variant, where asking the others after a timeout is cheap.

| Loopback, 280,000/s, no probes | Recall p50, p99 in ms | Write p99 | CPU per request, µs |
|---|---|---|---|
| Before (6de8c85) | 0.97, 1.67 | 3.5 | 35.4 |
| At most one round in 0.4 ms (caaa699) | 1.30, 7.26 | 41.7 | 33.7 |
| A later commit, with 3% steal time | 1.70, 6.50 | 9.3 | 33.2 |
| A later commit, with apply threads | 1.20, 21.1 | 23.9 | 38.8 |
| A round starts as soon as none is in flight; apply threads take every write (1feb47d) | 1.01, 2.04 | 3.9 | 43.0 |

**Spacing rounds on a fast network lost:** it saved 5% of the CPU, and all three runs missed the recall limit. Since 08e7f45 a round starts as soon as none is in
flight, and the interval limits only the overlap. Since dfde01e a finished round also serves the recalls of earlier ones, which may have asked a stalled peer.
Neither change has been timed, and the cause of the write tail in those runs is not known.

## What it gave up

Followers used to commit an entry that three barrier replies showed as durable. The leader's commit position is a barrier only if no node knows a
commit before the leader, and [probes](../docs/internals/probes.md) need the same, so that rule is gone. While a leader is paused, recalls of a namespace
with an undecided write now wait for the election. Other namespaces are not affected.

## The write delay

Batches of writes waited 2 ms for the previous commit, or 5 ms or 160 writes under mixed load. Those numbers spent the benchmark's write limit.
Since 9604780 a batch waits for the previous commit, but at most for the last commit's duration minus the network's round trip. Batches thus grow when
disks or loops are slow, and still overlap on a slow network. Waiting for the leader's own fsync was not built, because one slow disk would then stop
all writes. One run each, on the same machine; the second column of the last two rows also lacks CPU pinning and a warm-up.

| | With the delay | Without |
|---|---|---|
| `main-job` of 26 s at 600,000/s: recall p99, write p99 in ms; CPU per request in µs | 5.09, 8.57; 22.9 | 4.61, 8.38; 23.2 |
| `steady` at 280,000/s: the same | 2.91, 8.06; 33.2 | 1.68, 4.00; 35.6 |
| `write-only`, saturated, writes/s | 218,000 | 225,000 |

## Between zones

In a fleet the cost is packets, and clients with a low rate now take the barrier of a node in their zone. With 1.5 ms between zones, every round asked all four peers.

`./relaymem bench --workload fleet-share --rate 3500 --duration 10 --node-cpus 0`, with 3,000 namespaces, a warm-up of 12 s and no events, on 12 of 32 AMD EPYC vCPUs of a busy machine.
No answer was wrong.

| A round of fewer than four recalls asks | Packets per request; between zones | Recall p50, p99 in ms |
|---|---|---|
| All, two runs | 11.4; 7.3 | 2.53, 4.29 and 2.56, 4.83 |
| A majority, and the others 1 ms after the slowest of them was due | 7.7; 3.7 | 2.74, 7.17 |
| That, with 0.8 ms between overlapping rounds instead of 0.4 | 7.1; 3.3 | 3.22, 6.62 |
| **A majority, and the others 0.4 ms after any of them was due** | **7.8; 4.2** | **2.67, 5.44** |

A further run of the last row and the following one of the first had 16 and 10% of steal time, and medians of 1,507 and 8.5 ms. In the former, the clients had turned to probes, as they also did with the first row on three cores.

On 32 idle vCPUs, one run each of the whole workload without events, the majority took 7.85 packets and 410 µs of the nodes' CPU a request, against 11.33 and 474. Recall p50 was 2.24 against 2.27 ms, and p99 8.6 against 7.6.

**Decision.** Small rounds ask a majority up to a round trip of 3 ms. That saves a third of all packets and over 40% of those between zones, and costs about 0.1 ms at the median and 1 ms at p99, which
takes this workload over the limit of 5 ms on this machine. At full size, the machines were busy moving packets, so the packets decide. To undo it, set `MAX_FAST_ROUND_TRIP_NANOS` to 1 ms.

**What stood in the way of 6 packets then.** The client needs 2.8. A write needs 12 between the nodes, which is 1.3 a request, and a round 4, shared by about 1.1 recalls. Wider spacing trades the median for
little, as the third row shows. Not built: sending a commit position only with the next message (up to 0.4, but probes wait for it), and a reply that is also the next request.

## Which messages the packets are

A temporary counter in `PeerLink.flush` recorded the message types of each write to a socket. The delay line's total, minus those and the client's packets, gives TCP's bare acknowledgements.

`./relaymem bench --workload fleet-share --rate 3500 --duration 10 --node-cpus 0`, with 3,000 namespaces, a warm-up of 14 s and no events, on 12 of 32 AMD EPYC vCPUs of a busy machine.
**One run each**, and no wrong answer. Steal time is given because it decides the latencies more than the variant does.

| Packets a second | Before (afb5e4ff) | Commits with the next entries | That, and shared near requests (1bf1b7aa) | That, with entries at once to only two followers |
|---|---|---|---|---|
| Barrier requests and replies | 10,600 | 10,660 | 9,220 | 9,040 |
| Entries and acknowledgements, some with a barrier message | 2,790 | 2,830 | 2,810 | 2,240 |
| Commit positions, some with a barrier reply | 1,310 | 80 | 90 | 60 |
| Reports | 85 | 85 | 85 | 85 |
| Bare acknowledgements of TCP | 2,600 | 2,500 | 2,300 | 2,200 |
| **In all, for each request** (2.8 at the client) | **7.79** | **7.43** | **6.97** | 6.70 |
| Recall p50, p99 in ms | 2.75, 5.38 | 2.59, 3.87 | 2.67, 4.19 | 2.67, 4.48 |
| Write p50, p99 in ms | 4.61, 7.71 | 4.29, 5.79 | 4.45, 6.40 | 4.35, 6.82 |
| Steal time | 1.2% | 0.1% | 0.3% | 0.9% |

A second run of the second column had 1.4% of steal time, 7.22 packets, and a recall p50 of 2.82 ms: a slow machine batches more.

- **Commits with the next entries: 0.36 packets.** Probes and `min_index` wait for commits, so a follower that serves either says so in its messages, and gets them at once.
- **Shared near requests: 0.46.** A round waits 1.5 ms for another zone, so its request within the zone can leave up to 1.3 ms later, and serve the rounds that start meanwhile. That needed one new rule: a reply
  counts for every earlier round. Waiting for 90% of the difference instead of 66% gave 6.84 packets, and a median of 2.90 ms with 1.7% of steal time.
- **Entries at once to only the two nearest followers: 0.27. Rejected.** The others got them with a barrier reply or after 7.5 ms. Every write then needs three particular disks, and a slow one costs each
  write that delay. The one disk of this machine cannot show that. Commit 1c65c6c2 has a tidied form of the measured patch, and 96655a37 removes it.
- **Wrong guess: that the bare acknowledgements followed the commit positions**, which arrive unanswered after the entries. They hardly fell. Linux acknowledges every second unanswered segment when it is read, so the likely source is
  the replies of overlapping rounds. That was not traced.
- **A reply that is also the next request was not built.** A request can join a reply only by waiting for one, or a reply by waiting for a request. Each link carries about one message a millisecond, so waiting 0.2 ms saves at most
  18% of its requests (reasoned). Without waiting, 7 to 320 of 12,000 packets a second already held both.

A full leader used to resign if its peers' reports showed space. With late commits, followers that were full through the same entries noticed one tick later, and `LogBudgetTest` found the leader resigning in favour of a node that
then did not campaign. The ticks of real nodes are not aligned, so that race existed before. A leader now waits 120 ms.

**What stands in the way of 6 packets.** Without waiting, a recall needs a request and a reply across zones, and two of each in the zone with one node: 2.1 packets a request. With the client's 2.8, the writes' 0.8
and TCP's 0.7, that is 6.4 before any request within a zone. Not built: a ring for the lone node (to one peer, on to its neighbour, and back), which would save 0.26 and add a hop to a third of the recalls. The client's 0.8 are probably its
acknowledgements of replies on otherwise idle connections.
