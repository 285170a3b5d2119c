# How many recalls a client probes when they share no packets

This continues [clients with a low rate](sparse-clients.md).

## A client that never arrived

**Problem.** Without a zone, a client with 16 recalls/s was known to need over 10 s to move to probes. After the loss of a zone, its clients are in the same position, and their recalls take two round trips between zones.
In `fleet-share` at 10,000 requests/s, they had probed only about a quarter of their recalls 12 s after that loss.

**Wrong guess: that the ramp was only slow.** A test in simulated time let one probed recall in seven be as slow as the barrier, as on a namespace that is being written. The share then stayed at about a third for ever.
Each slow recall halved the odds, but they could double only once in 16 recalls. At even odds, that is 1.1 halvings for each doubling.

| Change to `TrafficSplit` | Reason | Recalls until ten in a row are probed |
|---|---|---|
| Before | | Not within 160 to 260 |
| A decrease needs two slow recalls in a row; the first trial starts at a ninth, and quadruples the odds every 4 recalls until its first decrease | A fast start, as TCP has. It is repeated only 1,024 recalls after the last trial, so congested clients do not overshoot again and again. | 36 to 75, in one run of each case |
| The rule of two applies only where the rarer side has over a 16th | With it everywhere, clients left probes too slowly once those had stopped paying: 14% instead of under 10% in `TrafficSplitTest`. | |
| One random recall of each period takes the rarer side, instead of independent draws | With those, 1% of the trials had no sample in 40 recalls (calculated). | **37 to 85, median 49 to 54**, in 900 runs |

24 of those recalls precede the second timed handshake. So the move takes 3 s at 16 recalls/s, and 0.3 s at 160.

**A failed attempt.** The first version of the last change spaced the *alternative's* recalls. Near a share of 1, the default's then came at fixed intervals, in all simulated clients at once.

## A rate that is high, but shares nothing

**Problem.** On 16 clusters of 1-vCPU machines, at 28,000 requests/s for each cluster, every client sent each cluster about 780 requests/s. Bursts made that rate count as high, so half of the recalls were probed, while the
clients' machines were 90% and the nodes 99% busy, mostly with packets. Recall p50 was 231 ms.

| Option (reasoned) | Verdict |
|---|---|
| Probe by rate only from 10,000 requests/s, and compare latencies below | On loopback, probes are rarely faster by a quarter, but cost the nodes less CPU time. That gain would be lost at 3,500 requests/s. |
| Count the recalls in a flush | A congested machine delays the client's thread, so its flushes grow just when it should stop. |
| Switch probes off while the latency is mostly queueing | If probes cause the queue, all clients alternate. |
| **Halve their share every 0.1 s while the median exceeds twice the lowest latency by 4 ms, and raise it by 0.02 otherwise** | Chosen: `ProbeThrottle`. Probes save at most about the lowest latency, so little is lost. |

The client still uses all near nodes at such a rate, because a high median can also mean long scans. From 10,000 requests/s, recalls share probes, and the throttle does not apply.
It is tested in simulated time, and has not run on those machines.
