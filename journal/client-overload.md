# Two ways in which the client kept itself overloaded

Both were metastable: a short disturbance left the client in a slow state that outlasted it. All runs are on 12 of 32 AMD EPYC vCPUs of a busy machine, one run for each row.

## A thread that sends faster than it reads

**Problem.** On 32 vCPUs, runs collapsed for 4 to 8 s at rates that they otherwise served. [More threads](client-cpu.md#under-a-backlog) hid it, but its mechanism was unknown.

**Reproduction.** `./relaymem bench --workload steady --rate 260000 --threads 2`, with `kill -STOP` to the generator for 0.4 s. One of the two threads never recovered.
A log of its state, four times a second:

| Thread | Loop iterations/s | Sent requests/s | Queued in the client | Unanswered on the connections | Refusals; silent nodes |
|---|---|---|---|---|---|
| Recovered | 800 | 133,000 | 0 to 50 | 50 to 200 | None |
| Collapsed | 25 to 60 | 65,000 to 130,000 | 29,000 | 34,000, the limit of its pipelines | None |

The nodes were not the cause: they served the other thread in 2 ms. An iteration sent up to 4,096 requests and read about as many replies, so the replies waited in the socket buffers
for half a second. Each call had then left the CPU's caches and survived collections. In the profile, timers that visit old calls took 6%, and the collector and its barriers 7%.

**Wrong guesses**, all refuted by that log: that a refusal had shrunk the concurrency limit, that all nodes were in slow start after a false silence, and that hedges multiplied the load.

**Change** (b3475442). A flush sends at most 512 calls of each queue, and then the loop reads. The generator also leaves its backlog in the [shared schedule](client-batches.md), where it takes no memory.
The two were not timed apart.

| Second after the pause began | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Before: recall p99 in ms | 823 | 700 | 1,688 | Over 1% not sent | The same |
| After | 408 | 17 | 11 | 16 | 4 |

While it works off a backlog, the generator now takes 4.4 µs a request. Before, it took 5.6 to 9.1.

## Many clients that all hedge

**Problem.** With a cost for each packet, a link that 3 packets a request load to 42% had [a second stable state](sparse-clients.md#choosing-the-path) with 7 packets and latencies near 1 s. TCP's retransmissions were the suspect.

**Reproduction.** `./relaymem bench --workload fleet-share --rate 3500 --node-cpus 1 --set client_packet_cost_micros=40 --set 'zone_round_trips_ms=[[2]]'`, with 3,000 namespaces and a burst of five times the rate for 0.6 s.
**The suspect was wrong**: `/proc/net/netstat` showed 4,900 retransmissions in the first seconds and none afterwards, while new data segments stayed at three times their normal rate. The clients repeated their requests.

Every quantity that limits repeats counted requests, and a client has only 18 a second:

| Quantity | Effect at 18 requests/s | Change |
|---|---|---|
| The median latency moves by a 256th for each sample | A minute to follow 5 ms to 1 s. Until then every recall was overdue, and each gap of 100 ms made a node silent, which repeats writes too. | It moves by the gap between samples over 0.4 s, up to a sixth. |
| A reserve of 512 hedges | Half a minute of hedging every recall, in each of 192 clients | Above 8, it decays within 5 s. |
| The hedge delay ends at 500 ms | Every recall stayed overdue | At least twice the median |

| Recall p50 in ms, by second after the burst | 1 | 2 | 3 | 4 | 16 | Client's packets per request |
|---|---|---|---|---|---|---|
| Before | 918 | 692 | 676 | 782 | 836 | 6.4 |
| With the three changes, which were not timed apart | 897 | 590 | 87 | 4.9 | 4.9 | 3.2 |

The cost is a noisier median at low rates, and so some needless hedges, within the same 5%.
