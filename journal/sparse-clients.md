# Clients with a low rate

## Problem

On 400 machines, the default client's recalls took 69 ms, and 12 ms without [probes](probes.md). Each of hundreds of clients sends a cluster 10 to 100 requests a second, so nothing batches.
A probed recall cost the client 8.4 packets, every client connected to every node, and two thirds of the results crossed a zone. The aim is 3.5 packets at the client, and 6 in all.

## The paths

`./relaymem bench --workload fleet-share --rate 3500 --node-cpus 0`, with 3,000 namespaces and no events: 192 clients and five nodes on 6 of 32 AMD EPYC vCPUs, on a busy machine.
One run of 10 s each, so the p99 says nothing and is omitted. 28f5f1ee selects the variants with `-Drelaymem.client.path`, `.home`, `.probeAll` and `.ignoreZone`.

| Three zones: 0.2 ms within, 1.5 ms between | Recall p50, ms | Packets at the client; in all | Results in the zone | Nodes' µs |
|---|---|---|---|---|
| Barrier of any node, as 1da26b19 without probes | 3.9 | 3.0; 12.0 | 33% | 514 |
| Barrier of either node of the zone | 3.2 | 3.1; 11.8 | 100% | 552 |
| **Barrier of one node of the zone, a follower if possible** | 3.1 | 2.9; 11.0 | 100% | 541 |
| The same, the leader if possible | 2.9 | 3.0; 11.0 | 100% | 538 |
| The same as the chosen row, but the client is not told its zone | 2.8 | 3.0; 11.8 | 98% | 493 |
| Node of the zone, probes to a bare majority | 2.3 | 8.3; 9.7 | 90% | 434 |

- **Wrong guess: that one node for each zone would share many rounds.** At 1,000 recalls/s a node, and a round every 0.4 ms, it saves 0.7 packets. With one node for all clients, the total was 8.0.
- **The barrier moves packets from the client to the nodes.** Probes need fewer in all, and less of the nodes' CPU. The barrier is the default because the clients' machines were the bottleneck, and the nodes' share can still be cut.
- A follower is preferred because the leader has the writes (reasoned).

| No zones | Path | Recall p50, ms | Packets at the client | Probed |
|---|---|---|---|---|
| 10 ms | Measured choice | 10.8 | 7.7 | 99% |
| 2 ms | Barrier | 5.8 | 2.8 | 0 |
| 2 ms | Measured choice, by the rules below: first; second; third | 4.9; 2.7; 6.5 | 5.3; 8.1; 3.6 | 48%; 93%; 13% |
| 2 ms, 32 µs a packet on the clients' one link | Barrier; probes to all nodes, as 1da26b19 | 5.7; **477** | 3.1; 9.8 | |
| 2 ms, 40 µs a packet | Probes to a bare majority | **1,475** | 9.2 | |
| 2 ms, 40 µs a packet | Measured choice: first; second; third | 5.8; **918**; **946** | 4.7; 8.0; 7.5 | 31%; 0.4%; 0 |

## Choosing the path

Probes slow the client's other recalls too, so "take the faster path" fails: probes are always the faster one. In a model of 200 clients, with latencies of 4 and 2 ms plus 60 ms times the squared share of probes:

| Rule | Share of probes | Mean latency, ms |
|---|---|---|
| The faster path | 0.83 to 0.99 | 56.5 |
| Probes must be faster by a quarter | 0.25 to 0.30 | 8.0 |
| And faster than the barrier was before probes began; not kept | 0.23 to 0.29 | 7.5 |
| **Faster by a quarter, and only while the latency is within four round trips** | 0.23 to 0.25 | 7.0 |

The last condition is how a client notices that its own machine is the bottleneck. Probes save at most the round trip to the nearest node, so they are not even tried next to a node, or when the latency is mostly queueing.
`TrafficSplit` compares each recall on the rarer path with the other path's current median, and doubles or halves the odds. The same class moves recalls off a busy node.

| Rule for the trials | Outcome |
|---|---|
| First: 256 recalls between two trials (2d8db817) | At 16 recalls/s, each disturbance cost 16 s. |
| Second: 16 recalls (11e7dd90) | It converged, but the run with expensive packets collapsed. |
| Third: 64 recalls, and at most one doubling in 16 recalls (49cfe222) | It collapsed too, without a single probe in the timed part. The run without packet costs was disturbed by other work, and had not converged. |

So the collapse sustains itself without probes. The latency settled near 1 s, which was the upper limit of the time after which a node counts as silent. Liveness checks and repeats on a silent node have no
budget, so that limit was removed. **That did not cure it.** In two further runs, the measured choice had a p50 of 6.5 ms with 15% of probes, but clients that were told their zone, and so never
probed, collapsed to 680 ms with 7.6 packets a request. A link that 3 packets a request load to 42% thus has a second stable state, which the start can reach. TCP's retransmissions and the
liveness checks are the suspects; the packets were not classified.

## Finding the nearest node

| Option | Decision |
|---|---|
| Time a command on a connection to each node | Reasoned: a TLS handshake with every node, which is what connecting on demand should avoid. |
| **Time a bare TCP handshake** | About 7 packets, and none of the node's threads. It works with any release. The result is the shortest of the last 8. |

With a recall p50 of 135 ms, on a machine at a load average of 95, this put only 38% of the results into the zone. A stated zone does not depend on the load.

## What stands in the way

- **6 packets in all.** On 32 vCPUs, barrier rounds that ask only a majority took the total from 11.3 to 7.9, of which 2.8 are at the client.
- **The congestion collapse** above.
- **After a failure**, clients open TLS connections on demand. On 32 vCPUs at 9188deed, recall p99 was 63 ms after the kill and 250 ms after the restart. Handshakes now run off the I/O thread, but they are not
  the cause: on 12 vCPUs, recall p99 after the kill was 10.4 ms before that change, 9.4 with it, and 10.9 without TLS, in one run each.
- A zone with one node gets its results elsewhere during that node's 10 s of slow start: 82% stayed in the zone over that run of 20 s.
- Without zones, a client with 16 recalls/s needs over 10 s to reach probes, and may not on a noisy machine. Until then its recalls take two round trips, where 1da26b19 took one.
