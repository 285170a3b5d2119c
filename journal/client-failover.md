# The client's part of the second after the leader's death

## Problem

From 700,000 requests/s on 32 vCPUs, that second had a recall p99 of 100 to 200 ms, although writes stop for only about 70 ms. The guess was that recalls stay on the dead node until its sockets close, and that they then form a backlog.

## What a trace showed

One thread logged its counts every 10 ms in `./relaymem bench --workload steady --rate 300000 --threads 2 --io-threads 3 --set send_interval_micros=600` with a `kill_leader` event, on 12 of 32 AMD EPYC vCPUs of a busy machine.

| Time after the node stopped answering | What happened |
|---|---|
| 0 to 75 ms | **The guess was wrong.** The node's unanswered recalls made the client avoid it within 10 ms, and the others answered on time. 1,500 writes went into its sockets. |
| 75 to 105 ms | The sockets closed, and the client's own thread stalled. |
| 105 to 200 ms | The new leader got all waiting writes at once, and committed them after 35 ms. Most recalls waited for that batch, and then for each other. |

## Changes

| Change | The thread's recalls that took over 8 ms, in the 250 ms from the stop | Recall, write p99 of that second, ms |
|---|---|---|
| Before | 15,000 | 54, 148 |
| **The waiting writes are released through a window** of 32, which doubles every 100 ms | 8,100 | 44, 242 |
| **And the client keeps its compiled code** | 11,300 | 69, 309 |

These are single runs, and **they differ more by the kind of kill than by the change**, so the gain is not established. In the third, the leader left undecided writes, and the nodes held 4,000 of the thread's recalls until the election, which the client cannot
avoid. After their release, recalls were on time again within 50 ms. The window has a clear cost: writes that are already late finish about 150 ms later. A fixed window was rejected, because 20,000 writes at a round trip of 60 ms would time out.

The stall had three parts, by `-Xlog:deoptimization=debug,class+load`. A lambda that is first linked at a failover discarded the compiled send loop, as did a speculated null check. And a discovery began at once, loading dozens of classes.
The backlog now uses no lambda, the generator runs with `-XX:-UseTypeSpeculation`, and a discovery waits 0.5 to 1 s after a failure. The third run had no deoptimization at the kill.

## Clients with a low rate

| Finding in `fleet-share` at 3,500 requests/s | Change |
|---|---|
| The first timed second had a recall p99 of 7 to 13 ms, and the generator used 2.6 cores. The packet counter's first sample loaded `MappedMemorySegmentImpl`, which invalidated all code that accesses direct buffers. | One sample precedes the warm-up. That second now takes 151 µs a request instead of 832. |
| While a node was down, the generator's CPU time doubled. Each of 192 clients tried to connect every 100 ms. | The interval doubles to between 1 and 2 s while the node is not needed. |
| A timer woke the thread three times for each request, and the nodes were ranked again for almost each. | The timer waits for the hedge delay, and ranks change with the nodes' states. Together: 165 to about 125 µs a request, in separate runs. |

With one vCPU for each node, the whole run then had a recall p99 of 6.8 ms and a write p99 of 9.9 ms, and 99.6% of the results came from the client's zone. The restart raised no second's recall p99 above 12 ms.
Seconds without an event had 3.4 to 8.7 ms there, so that machine cannot show whether the limit of 5 ms holds.

On 32 vCPUs, in single runs of 30 s at 49e52459 with a change to the nodes' pacing:

| Run | Result |
|---|---|
| `main-job`, 800,000/s; the second of the kill | Recall p99 13 to 99 ms, against 100 to 130 before. Write p99 190 to 310 ms, against 110 to 150. |
| `fleet-share`, 3,500/s | Java clients: recall p99 5.57 ms, and 56 ms in the second of the kill. Plain clients: 4.67 ms, within the limits. |
| `fleet-share`, 35,000/s | 26 to 29 ms with both kinds of client, in random seconds of 10 to 70 ms |

**At 35,000/s the delay line is the first suspect.** With plain clients on 12 vCPUs, the p99 of the one-byte echo, which involves no node, rose from 2.4 ms at 24,000/s to 7.6 ms at 35,000/s; the recall p99 rose from 5.6 to 11.6 ms.
A packet costs a forwarder about 11 µs, and one of the four forwarders loses 27% of its CPU to the disk's interrupts. The echo's thread shares the generator's CPUs, so this is not a proof.
The generator's collections are not the cause there: 6 ms every 8 s at 20,000/s.

## What stands in the way

- Recalls that the nodes hold during an election are released together. Holding them in the client instead, and sending the newest first, was not tried.
- After a kill, every client makes a TLS handshake with the new leader. The JDK's implementation runs part of it on the I/O thread, which the benchmark's clients share.
- Without zones, a client with 16 recalls/s still needs about 10 s to move to probes.
