# Where the time goes after the changes to the loops, the client and applying

All runs are on 32 AMD EPYC vCPUs with one disk, five CPUs for each node. None had a wrong answer. [The table before](time-in-1da26b19.md) has the limit: about 8 µs a request, or 2.5 million requests/s.

## The main job, alternating with the release

| Requests/s | Build | Steal time, % | Recall p50, ms | Recall p99, ms | Write p99, ms | Nodes' CPU per request, µs | Within the limits |
|---|---|---|---|---|---|---|---|
| 500,000 | 1da26b19 | 4.0, 0.2, 0.8 | 3.5, 2.8, 2.7 | 15.9, 7.1, 12.5 | 29.7, 15.2, 27.0 | 26.5, 26.4, 26.3 | 0 of 3 |
| | 87cee2d8 | 0.4, 0.4, 0.7 | 0.85, 0.89, 0.85 | 3.8, 8.9, 6.0 | 8.0, 14.9, 9.6 | 28.8, 29.3, 28.9 | 1 of 3 |
| 700,000 | 1da26b19 | 6.8, 0.2, 0.1 | 5.9, 3.6, 3.4 | 39.2, 15.0, 13.6 | 44.8, 22.3, 25.5 | 23.6, 22.8, 22.4 | 0 of 3 |
| | 87cee2d8 | 2.4, 0.2, 7.6 | 2.1, 1.5, 3.2 | 9.0, 6.4, 16.6 | 13.4, 12.4, 22.5 | 25.7, 26.6, 24.6 | 0 of 3 |

The same runs by phase, as recall p99 in ms:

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

## Other rates and saturation

1da26b19 and 86ed438f ran alternately, three times each. The first two pairs lost 3 to 32% of their CPU time to other tenants, and a timeout ended three runs before
`many-clients`, so only the third pair compares the builds. Saturation is 8 s with 16,384 requests in flight; `many-clients` has its 1,000.

| Run | Build | Steal time, % | Thousands/s | Nodes' µs per request |
|---|---|---|---|---|
| `main-job` for 30 s at 280,000/s | 1da26b19 | 19, 20, 0.0 | 263, 280, 277 | 31.9, 29.7, 37.4 |
| | 86ed438f | 26, 24, 0.0 | 274, 280, 280 | 31.2, 33.5, 35.6 |
| `write-only` | 1da26b19 | 7.7, 11, 0.0 | 136, 123, 188 | 62, 60, 46 |
| | 86ed438f | 15, 3.0, 0.0 | 164, 195, 255 | 50, 48, 39 |
| `point` | 1da26b19 | 32, 31, 0.1 | 809, 826, 1,934 | 12.2, 12.2, 9.2 |
| | 86ed438f | 16, 6.9, 0.7 | 1,618, 2,071, 2,382 | 9.4, 8.3, 8.0 |
| `many-clients` | 1da26b19 | 0.1 | 308 | 51 |
| | 86ed438f | 0.6, 1.6 | 250, 256 | 66, 64 |

**`many-clients` is 17% slower than in the release.** The cause is not known; the fifth loop is the first suspect. At 280,000/s only the third run of 86ed438f was within the limits.
The release's third run there did not send over 1% of its requests, without any steal time, so it can collapse too.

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

**Wrong guess.** We blamed the collapses on connections that stayed on one loop, and changed the balancer. They persisted, and ended once the generator had more threads. A saturated client thread seems to make itself slower,
which would be a defect of the client that more threads only hide. The constant 125 ms fits a hedge delay that was measured once during the warm-up (2e9a9a84); no run has confirmed that fix.

## Checks of 86ed438f

Seeds 30,001 to 50,000 passed. `chaos --duration 150 --seed 270110` on 16 vCPUs kept 27 of 27 promises in 875,205 requests.

A model that had written none of the changes read them for safety. It found that a connection's old loop could still write after a move, which 86ed438f fixes. Two suspicions are untested:
`LogMerger.merge` skips an entry by its epoch before it verifies the checksum, and a stalled connection for entries can delay heartbeats.
