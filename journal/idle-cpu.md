# The CPU of an idle node

**Problem.** An idle node in `shadow` used 2.9 to 4.2% of a core, against a limit of 1%. Its replica thread woke 95 times a
second (timers every 30 ms, two layers' heartbeats, four peers' reports, keep-alives), and each wake-up cost 150 to 300 µs.

| Option | Result |
|---|---|
| Only the C1 compiler | 2.1 to 2.5%. The wake-ups dominate, not the compiler. |
| Longer heartbeat and election timeouts | Slower failover. Reasoned. |
| Stop heartbeats while idle | The first write after a silent failure would wait for the detection, and status would be wrong until then. Reasoned. |
| **Align all periodic work to multiples of 100 ms on the wall clock while idle** | Below |

Five nodes each, side by side on a loaded 8-core machine; percent of a core per node, from 70 to 90 s after the start:

| | Wake-ups/s | Replica thread | Whole process |
|---|---|---|---|
| Before, `shadow` | 95 | 1.61 | 2.95 |
| Aligned, `shadow` | 29 | 0.81 | 1.70 |
| Aligned, `raft` | 25 | 0.71 | 1.16 |
| Aligned, `raft`, 400 nodes on 32 cores after six minutes of load | 24 | 0.32 | 0.45 |

So the limit is met by compiled code, and missed in a node's first minutes, while the JIT compiler works on the idle path.

Heartbeats were already up to 90 ms apart, because they are sent on 30 ms ticks, so the margin to the election timeout shrinks by
only 10 ms. Aligned followers would all campaign at one instant and split the vote (reasoned), so a node returns to exact timers
after one missed heartbeat. The alignment is in the host, not in the replica, so the simulator does not cover it.

## With CPU pinning and trimming

Five nodes in `shadow`, on 8 vCPUs at a load average of 6 to 14. Percent of a core, from each thread's `schedstat` over 25 to 30 s:

| | Nodes | Replica thread | C2 | Affinity thread |
|---|---|---|---|---|
| No request yet, from 60 s after the start | 1.2 to 3.0 | 0.83 | 0.80 | 0.05 |
| The same from 120 s | 1.4 to 2.3 | 0.62 | 0.86 | 0.27 |
| 10 s after half a minute at 3,500 requests/s | 1.3 to 1.4 | 0.35 | 0.45 | 0.45 |
| The next 25 s | 0.6 to 0.8 | 0.38 | 0.04 | 0.19 |
| **Both of those intervals, when only a busy node updates affinities every 100 ms** | 0.4 to 0.6 | 0.39 | 0.05 | 0.03 |

The affinity thread used its short interval whenever any process on the machine held a CPU. The lower C2 figure of the last row
is not an effect of that change. Trimming the native heap costs 0.01%. A node that has never served a request still misses the limit.
