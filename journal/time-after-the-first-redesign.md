# Where the time goes after the changes to the loops, the client and applying

All runs are on 32 AMD EPYC vCPUs with one disk, five CPUs for each node. None had a wrong answer. [The table before](time-in-1da26b19.md) has the limit: about 8 µs a request, or 2.5 million requests/s.

## The main job, alternating with the release

[Performance](../docs/performance.md#the-main-job-on-loopback) has the totals of 87cee2d8. The same runs by phase, as recall p99 in ms:

| Requests/s | Build | Handoff to kill | Kill to restart | After the restart | Longest write gap, ms | Generator, µs |
|---|---|---|---|---|---|---|
| 500,000 | 1da26b19 | 6.6, 6.7, 5.7 | 44, 19, 18 | 17, 6.5, 6.2 | 88, 63, 84 | 6.9 |
| | 87cee2d8 | 5.2, 52, 17 | 4.8, 18, 4.5 | 3.5, 6.6, 4.7 | 52, 62, 63 | 9.2 to 9.3 |
| 700,000 | 1da26b19 | 35, 9.8, 7.7 | 108, 61, 37 | 18, 10, 10 | 87, 82, 69 | 6.3 |
| | 87cee2d8 | 8.0, 5.8, 12 | 30, 11, 21 | 7.8, 5.9, 14 | 69, 59, 73 | 7.8 to 8.4 |

**Latency fell, and CPU time rose by 10% at 500,000/s and by 13% at 700,000/s.** Each node now has a fifth loop, and the generator more threads, so batches are smaller; probes also serve 92% of the recalls
at 500,000/s instead of 2%. Which of the three costs the most was not isolated.

**What decides 500,000/s now is a stall between the handoff and the kill.** Single runs of 513d927d show it as isolated seconds of 19 to 83 ms, 20 to 28 s into the run, without an event. Its cause is not known.
A snapshot, and the warm-up of the leader's path on the followers, are the first things to check.

## Profiles

Single runs of `steady` with async-profiler. The threads' figures are cores running, summed over the nodes, and the load of the busiest thread.

| Commit; rate | µs per request | Client loops | `replica` | Shares of the nodes' CPU |
|---|---|---|---|---|
| c51e7d87; 280,000/s | 27.3 | 4.4; 67% | 2.0; 59% | Waiting and waking 28%, recalls 22%, applying 11%, sending 10%, scanning 8%, disk 6%, parsing and replies 5%, consensus 4% |
| c51e7d87; 700,000/s | 22.7 | 11.9; 95% | 2.2; 62% | Recalls 32%, waiting and waking 20%, applying 12%, scanning 12%, sending 8%, parsing and replies 8% |
| 48b0d8b2 with the sender thread; 900,000/s | 22.9 | 13.0; 72%, and 3.7 cores runnable | 4.0; 81% | Recalls 26%, waiting and waking 19%, applying 14%, sending 13%, scanning 9%, parsing and replies 7%, consensus 3% |

At 900,000/s the nodes use 20.6 of 25 cores, so they now compute instead of waiting for one thread. A higher rate needs less work for each request: recalls and scans take 8 µs, applying 3.2, and sockets and wake-ups 7.8.

## The way there

Single runs, in order. "Collapse" means that over 1% of the requests were not sent, because 65,536 were in flight.

| Commit | Run | Result | Response |
|---|---|---|---|
| c51e7d87 | `main-job`, 700,000/s | Collapse from the kill to the end; 22% of the recalls were repeated | The client had stopped suspending probes. It returns to the barrier above 6% of repeats. |
| c51e7d87 | `steady`, 900,000/s | Served with probes 761,000; barrier for hot namespaces 818,000; without pacing 867,000; all through the barrier 899,000 | The same, and pacing ends at high rates |
| c51e7d87 | The same, apply threads from 192, 48, 8 KiB | p50 8.3, 2.1, 2.0 ms; 1.9, 0.9, 0.7 million repeats | 32 KiB |
| 28f5f1ee | `main-job`, 700,000/s, barrier | A constant p99 of 125 ms for 20 s, collapses, and 5 ms after the restart | See below |
| 48b0d8b2 | `main-job` for 30 s, 850,000/s, 7 generator threads | All served; p99 14 ms | |
| a832c0be | `expiring`, 450,000/s | Two collapses of 7 s, one without an event | See below |
| 513d927d | `steady`, 450,000/s, barrier; 4 and 7 generator threads | Collapse; p99 3.6 ms | The generator gets more threads |
| 513d927d | `main-job`, 450,000/s; 550,000/s with 7 threads | Both within the limits: p99 3.8; 4.7 ms | |
| 513d927d | `expiring` for 40 s, 450,000/s, 7 threads | No collapse; p99 6.9 ms | |
| c51e7d87 | `embeddings` for 20 s, 60,000/s | Within the limits: p99 2.6 and 6.8 ms | |

**Wrong guess.** We blamed the collapses on connections that stayed on one loop, and changed the balancer. They persisted, and ended once the generator had more threads. A saturated client thread makes itself slower,
and the release's does not fall as far, so that is a defect of the client that more threads only hide. The constant 125 ms fits a hedge delay that was measured once during the warm-up (2e9a9a84); no run has confirmed that fix.
