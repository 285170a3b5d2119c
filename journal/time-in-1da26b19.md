# Where the time goes in 1da26b19

These tables decided what to redesign. No run had a wrong answer.

## The fleet

One run: 80 clusters on 400 machines of one AMD EPYC vCPU, with TLS, 3 million namespaces and about 150 MB on each node. For 180 s, 32 client
machines of four vCPUs offered 280,000 requests/s; 16 used the Java client's defaults, and 16 turned its probes off. All 50.4 million requests
succeeded, and all 110 million checked answers were right.

The machines were joined by a tunnel in user space, with an idle round trip of 2.1 ms (p99 7 to 28 ms) and a high CPU cost for each packet. The 5 ms
limit cannot be met on it. The packet counts and the ratios between the two groups carry over to a real network; the times do not.

| Median client | Recall p50, p99, ms | Write p50, p99, ms | Its packets per request |
|---|---|---|---|
| Limit: one round trip for a recall; two and an fsync for a write | 2.1 | 5 | 2, and an acknowledgement |
| With probes | 69, 434 | 78, 402 | 8.4 |
| Without | 12, 92 | 20, 135 | 2.9 |

A request cost the fleet 8.6 packets, 2.9 of them between nodes. Short runs with only one kind of client gave a recall p50 of 75 ms with probes, and 9.7 ms without.

| Phase, s | Limit | Half | 90% | Last | Cause of the tail |
|---|---|---|---|---|---|
| From the start of `fleet migrate` to Raft | 16: eight observations of 2 s | 23 | 35 | 35 | Its waves: 6 s for the first check, and 6 s that one wave waited for a paused node |
| Write gap of 10 paused leaders | 1: the lease | 1.05 | 1.17 | 1.20 | Eight of them held a lease |
| Write gap of 5 killed Raft leaders | 0.01: an election | 0.10 | 0.11 | 0.11 | The measurement polled every 25 ms |
| Write gap of 37 leaders in a stopped zone | 0.13: detection and an election | 0.26 | 0.45 | 0.71 | Not traced. The quorum needed all three remaining, busy machines. |
| Until 160 rebooted nodes serve | About 1: starting a JVM and reading 140 MB | 22 | 34 | 61 | They computed all the time, with equal steal time; their warm-ups took 9, 15 and 25 s |

| Mean share of CPU time, before the faults | relaymem: user, kernel | Tunnel and recorder | Disk wait | Steal | Idle |
|---|---|---|---|---|---|
| Nodes | 13%, 8% | 47% | 0.5% | 14% | 19% |
| Clients, in a run where all probe | 21%, 9% | 38% | 0 | 11% | 22% |
| Clients, in a run where none probes | 16%, 6% | 26% | 0 | 14% | 39% |

The machines were busy, and with packets, so the remedy is to send fewer. The default client went on probing five nodes while the barrier was five
times as fast. The slowest clients had the most steal time.

The operator's commands open 400 TLS connections at once, and the tunnel delays first packets. `fleet migrate` therefore began by calling 30 healthy
clusters unhealthy, and `fleet status` briefly reported 45 with problems on the idle fleet.

## One cluster on 32 cores

The limit is about 8 µs of CPU for a request: 5 to 7 in the five engines, and an estimated 2 for parsing and sending in full batches. The 20 cores of four
surviving nodes would then serve 2.5 million requests/s.

`main-job` on AMD EPYC, three alternating runs of each build:

| Requests/s | Build | Runs within the limits | Recall p99, ms | In the 10 s after the kill | Nodes' µs per request |
|---|---|---|---|---|---|
| 280,000 | 1da26b19 | 3 | 2.6, 2.2, 2.3 | 4.0, 3.3, 2.5 | 36 to 40, on 10 to 11 cores |
| | c1a6d1b | 3 | 2.1, 1.9, 2.0 | 2.7, 2.7, 2.4 | 34 to 37 |
| 450,000 | 1da26b19 | 0, with steal times of 0.4, 11 and 1.9% | 6.1, 73, 10.1 | 13, 38, 14 | 29, on 13 cores |
| | f513f7e | 3, with none | 2.3, 2.1, 2.1 | 2.5, 2.2, 2.3 | 27 |
| 700,000 | 1da26b19 | 0 | 20, 16, 27 | 111, 104, 113 | 24, on 17 cores |
| | c1a6d1b | 0 | 17, 7.7, 8.2 | 47, 35, 35 | 21 to 23 |

The limits are missed while 8 to 12 of the nodes' 25 cores are idle, so here the nodes mostly wait, for one thread. At 700,000/s the barrier served 96% of
the recalls. The generator took 7.3 µs a request, which limits its seven cores to less than a million a second.

| Thousands/s with 16,384 in flight | 1da26b19 | f513f7e | Redis 8.8 |
|---|---|---|---|
| `write-only`, which used 9 cores | 210, 182, 230 | 218, 239, 181 | 196, 119, 192 |
| `point` | 2,119, 1,895, 1,691 | 2,059, 1,957, 2,100 | 1,193, 1,146, 1,021 |

Single profiles with async-profiler, on a slower host with 32 Xeon vCPUs:

| Workload | µs per request | Busiest `replica` thread; other loop | Largest shares of the nodes' CPU |
|---|---|---|---|
| `steady` at 3,500/s | 710 | 22%; 11% | Waiting and waking 34%, sending 13%, consensus 10%, disk 10%, compiling 8% |
| `steady` at 280,000/s, with a recall p50 of 3 ms | 43 | 81%; 50% | Waiting and waking 23%, recalls 22%, sending 14%, applying 11%, scanning 9%, parsing and replies 6%, consensus 5% |
| `steady` at its saturation, 566,000/s | 33 | 82%; 84% | Recalls 26%, waiting and waking 16%, applying 16%, sending 13%, scanning 9% |
| `write-only` at saturation | | 93%; 28% | Applying 54%, waiting and waking 15%, consensus 10% |
| `many-clients` at its saturation, 267,000/s | 58 | 86%; 77% | Waiting and waking 25%, sending 23%, recalls 15% |

On that host, with five nodes on one disk, `heavy-writes` served 63,000 of 100,000 requests/s and used 6 cores.
