# The fleet in three zones, on separate machines

## Questions that one machine cannot answer

On 400 machines, the default client of 1da26b19 had a recall p50 of 69 ms, and 12 ms without probes ([table](time-in-1da26b19.md#the-fleet)). One machine with a delay line had predicted the opposite,
because a packet cost it almost nothing. The client now knows its zone and chooses its path by measurement, but that too was only tried on a delay line.

1. Side by side on real machines, is the new client at least as fast as the old one without probes, and with how many packets?
2. Do the handoff, paused and killed leaders and the loss of a zone still fail no request, now that leaders resign by themselves on machines with much steal time?
3. Do `fleet status` and `fleet migrate` still call healthy nodes unreachable?
4. What breaks first as the rate rises?

16 clusters, with the full fleet's rate for each cluster and each connection, should answer these. The 80 clusters run once their faults are fixed.

## Method

Each node had a virtual machine with one AMD EPYC vCPU, TLS and about 150 MB. The machines were joined by a tunnel in user space, with a round trip of 1 to 2 ms within a zone, and 3.5 ms between zones. A packet costs far more CPU time there than on a
real network, so no rate meets the limits: trust the counts and the ratios. 36 client machines, 12 in each zone, ran `relaymem bench --address`: a third this build with `--zone`, a third 1da26b19, and a third 1da26b19 with `--set probes=false`.
Each cluster got 3,500 requests/s for 180 s. `fleet migrate` started at 20 s. An eighth of the leaders was stopped at 30 s, and another eighth killed at 45 s. One zone's nodes were stopped at 120 s, and rebooted at 130 s.

**Each row is one run.** Latencies are the medians of the clients' seconds. No run had a wrong answer.

## 16 clusters (119e1d3e)

| Clients, side by side | Recall p50, p99 in ms: first 20 s | 60 to 120 s | At a fifth of the rate |
|---|---|---|---|
| This build | 25.2, 102 | 23.8, 108 | 6.8, 37 |
| 1da26b19 without probes | 26.0, 110 | 23.6, 103 | 7.7, 32 |
| 1da26b19 | 14.2, 63 | 14.3, 64 | 4.1, 17 |

No request failed. The last column has only 25 of the 36 generators, because the others missed the start time. The nodes computed for 23% of the time, the tunnel and the recorder took 45%, steal time 24%, and 9% was idle.

- **The new client ties with the old one without probes.** Its zone saves two thirds of 1.5 ms, and the rest is queueing on the nodes. It sent about three quarters of that client's packets, and 27% of the probing one's.
- **Here probes were faster**, because these client machines had CPU time to spare. The new client never tried them: its latency exceeded four round trips. With only one kind of client, recall p50 was 18.9 ms for this build, 17.3 without
  probes and 17.4 with them, where writes took 45 ms instead of 24 to 28. So probes gain at the others' expense.
- **What breaks first is the nodes' CPU, in the tunnel.** At about 9,300 requests/s a cluster, p50 was 30 ms. At 28,000 it was 231 ms, the nodes were 1% idle, and 0.01% of the requests failed. Half of the recalls were probed there
  because of their rate alone, which 1633a1f5 changed.

## Cheaper rounds on saturated nodes

Two thirds of a node's packets went to its peers. Four clusters ran six variants of `RoundPolicy` in turns of 5 s, eight times each. Queueing is the median round trip to a majority minus the lowest.

| Rounds overlap after | A round asks | Recall p50, p99, ms | Write p50 | The nodes' packets a request | Idle |
|---|---|---|---|---|---|
| 0.4 ms | All | 12.6, 60 | 16.8 | 8.85 | 14% |
| Half the queueing | All | 11.5, 59 | 15.9 | 8.41 | 16% |
| The queueing | All | 11.4, 55 | 14.7 | 7.94 | 19% |
| 0.4 ms | A majority | 11.7, 57 | 14.9 | 7.47 | 21% |
| Half the queueing | A majority | 11.3, 56 | 14.7 | 7.22 | 22% |
| **The queueing** | **A majority** | **10.6, 54** | 14.1 | 6.91 | 25% |

fa0e05e1 has the last row, with the majority from 1 ms of queueing. Other rates were not measured.

**A wasted run:** the first attempt gave six equal rows. The variant was on a class path that `relaymem node` ignores. It did show that the method's noise is about 0.3 ms and 0.05 packets.

## 80 clusters (824588ce)

**The side-by-side run failed for this build's client.** All generators loaded 500,000 memories each at once, while `fleet migrate --to shadow` and `fleet balance-leaders` ran. All 12 of this build and 4 of the 24 others gave up, because
a write had no result within 10 s. Some followers were 100,000 entries behind. The cause is not traced. So the timed part had 156,000 requests/s instead of 280,000, all from old clients. This build's clients ran afterwards, with 500 namespaces each.

| Clients | Fleet's requests/s | Recall p50, p99, ms | Write p50, p99 | Packets a request at the client | Failed |
|---|---|---|---|---|---|
| Limit | | 3.5 | 7 | 2, and an acknowledgement | |
| 10 of 1da26b19, side by side with the next row | 156,000 | 68, 191 | 76, 199 | 9.0 | 0 |
| 10 of 1da26b19 without probes | 156,000 | 15.5, 69 | 19, 74 | 3.0 | 0 |
| 28 of this build, alone | 218,000 | 13.2, 61 | 16, 84 | 2.3 | 0 |
| 34 of this build, alone | 944,000 | 40, 182 | 44, 177 | 1.8 | 0 |

The third row had 5.0 packets a request in all. With 80 clusters for each client, probes lose as they did [before](time-in-1da26b19.md#the-fleet).

| Phase, s | Limit | Half | 90% | Last | 1da26b19 | Cause of the tail |
|---|---|---|---|---|---|---|
| From the start of `fleet migrate` to Raft | 16 | 21 | 34 | 34 | 23, 35, 35 | Its eight waves |
| Longest write gap of a cluster when a zone stops | 0.13 | 0.20 | 0.52 | 0.84 | 0.26, 0.45, 0.71 | Not traced. It counts every cluster with a gap, the old figure only those whose leader stopped. |
| Until 134 rebooted nodes serve | About 1 | 13 | 21 | 44 | 22, 34, 61 | Not traced |

| Mean share of CPU time | relaymem: user, kernel | Tunnel and recorder | Steal | Idle |
|---|---|---|---|---|
| Nodes, at 218,000/s | 17%, 7% | 42% | 9% | 24% |
| Nodes, at 944,000/s | 18%, 7% | 45% | 16% | 13% |
| Clients, at 218,000/s | 15%, 5% | 22% | 7% | 51% |

- **The nodes are about as busy at four times the rate**, because rounds and writes batch as soon as they queue. Packets still set the latency.
- `fleet status` took 4.3 to 4.6 s, and called no running node unreachable in two calls.
- **Leaders resigned 833 times**, 804 of them for [frequent pauses](resigning-leaders.md). All rows above include those transfers. The 16 clusters had run without that trigger, and one machine had shown nothing.
- After the zone's reboot, it had 4 of the 80 leaders. Nothing balances them without `fleet balance-leaders`.

## 80 clusters again

Three questions remain, and each needs 80 clusters for each client: does the repaired bulk load finish, how does the new client compare side by side with the old ones, and do the leaders stay without the trigger for frequent pauses?

Commit 41d5ffd6 ran once, by the same method. This time the move to `shadow` and the balancing had ended before the loads began.

**The bulk loads.** All 12 new generators finished [theirs](bulk-loads.md), but 14 of the 24 of 1da26b19 gave up, most with an exhausted retry budget; before, 4 had. Their window is fixed, and the nodes now shed writes, which is the likely cause.
So the timed part had 171,000 requests/s instead of 280,000. No request failed in it, and none of 67 million answers was wrong.

| Clients, side by side | Recall p50, p99 in ms: first 20 s | 60 to 120 s | The 2 s after a zone stops | Write p50, p99: 60 to 120 s | Packets a request at the client |
|---|---|---|---|---|---|
| Limit | 3.5 | 3.5 | | 7 | 2, and an acknowledgement |
| 12 of this build | 10.2, 51 | 8.8, 46 | 15.7, 242 | 11.8, 51 | 2.4 |
| 4 of 1da26b19 without probes | 12.7, 54 | 12.2, 56 | 16.3, 303 | 13.8, 58 | 2.9 |
| 6 of 1da26b19 | 134, 942 | 111, 537 | 61, 553 | 116, 518 | 7.0 |

The new client's p50 is 0.73 to 0.80 of the old one's without probes. The old clients are those that survived the load, on other machines; without the last client of each kind to finish, the ratio is 0.84.

| Phase, s | Limit | Half | 90% | Last | Cause of the tail |
|---|---|---|---|---|---|
| From the start of `fleet migrate` to Raft | 16 | 26 | 36 | 37 | Its waves |
| Longest write gap of a cluster when a zone stops | 0.13 | 0.19 | 0.32 | 1.70 | Not traced. Even without a fault, about a third of the clusters had a gap above 80 ms in a typical 5 s. |
| Until 134 rebooted nodes serve | About 1 | 14 | 20 | 41 | Not traced. One node had 70% of steal time. |

| Mean share of CPU time, first 20 s | relaymem: user, kernel | Tunnel and recorder | Steal | Idle |
|---|---|---|---|---|
| Nodes | 14%, 8% | 40% | 12% | 27% |
| Clients of this build | 13%, 6% | 23% | 15% | 44% |
| Clients of 1da26b19 | 23%, 10% | 37% | 18% | 12% |

- Leaders resigned for their health 89 times instead of 833, all for CPU starvation, bulk loads included.
- At the end the zones had 10, 52 and 18 leaders.
- **Two further runs were wasted**, at 280,000 and 1,000,000 requests/s with small loads. Their start times left too little time, so most generators refused to begin, and the machines were given back before that was noticed.
