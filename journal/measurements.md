# Long and side-by-side measurements

**Problem.** Short runs on a shared machine show neither what happens after the request id retention nor how two systems compare.

Every run is listed. Both machines are virtual, with 32 AMD EPYC vCPUs and one virtual disk. Machine A has CPU family 26
and 64 GiB. Machine B has family 25 and 128 GiB, and was a new instance for each series. "8 cores" means `taskset -c 0-7`
for the five nodes and the generator together. No run had a wrong answer.

## Fifteen minutes of `steady`

Machine A, 8 cores: `./relaymem bench --workload steady --rate 280000 --duration 900`. Each run checked 257 million answers,
with no failed request and no election. Times are in ms.

| Run | Commit | Evictions per write | Steal, % | Recall p50 / p99 / p99.9 | Write p50 / p99 / p99.9 | Within the limits | Node CPU µs per request |
|---|---|---|---|---|---|---|---|
| 1 | `a970ccc` | 8 | 0.13 | 1.12 / 6.18 / 16.6 | 4.05 / 9.47 / 13.9 | no | 17.6 |
| 2 | `aff3704` with the change of `440bd0a` | 2 | 0.28 | 1.16 / 4.64 / 9.5 | 4.16 / 9.15 / 13.6 | yes | 17.5 |
| 3 | `440bd0a` | 2 | 0.30 | 1.52 / 8.19 / 24.6 | 4.80 / 10.75 / 14.8 | no | 17.9 |

The median of the seconds' recall p99, for each minute:

| Run | Minutes 1 to 10 | Minutes 11 to 15 |
|---|---|---|
| 1 | 3.2, 2.6, 1.8, 2.0, 2.0, 1.9, 2.6, 3.0, 2.6, 3.2 | 5.8, 9.0, 4.4, 4.9, 8.5 |
| 2 | 2.4, 2.1, 2.8, 2.6, 6.6, 5.4, 4.7, 2.6, 2.2, 2.9 | 2.4, 2.7, 3.5, 2.8, 2.3 |
| 3 | 2.1, 2.8, 5.4, 5.8, 7.9, 5.4, 4.7, 4.4, 4.8, 5.2 | 4.8, 3.9, 5.4, 3.5, 4.2 |

- **The rate is not held reliably:** one run of three, and one of the two with the change. Run 3 was slow from its third minute,
  long before any eviction. Steal time explains only part: 97 of its 418 seconds with under 0.1% steal also exceeded 5 ms, against
  21 of 589 in run 2. Other load on the host and the commits `74ee31d` and `e6770ba` are both possible causes, and were not separated.
- **Eviction doubled recall p99.** In run 1 the step came when the first request ids expired, with p50 and CPU time unchanged.
  Entry times are rounded to seconds, so 30,000 ids expire together. At 8 for each write, their cache misses fall into
  the first 125 ms of the second. With 2, the step is gone. The mechanism is reasoned, not profiled, and runs 1 and 2 also differ in other commits.
- **Cost (reasoned).** After a burst the table shrinks by 1 entry for each write instead of 7. Prefetching the evicted slots was not tried.
- **Steal time uses up the margin.** Minutes 5 and 6 of run 2 had 1.3% and 1.2%. That run's median p99 was 2.4 ms in seconds with
  under 0.1% steal, and 6.5 ms in those with over 0.5%.
- **Memory is bounded.** The five nodes grow from 3.5 GiB after one minute to 7.8 GiB after ten, and stay there. In run 1 their files stayed near 5 GiB from then on.

## `main-job` against the baseline

Machine B, 32 cores, in the order of the rows: `./relaymem bench --workload main-job --rate 500000 --threads 4`. Times are in ms.

| Commit | Steal, % | Recall p50 / p99 | Write p50 / p99 | Failed | Handoff: write / recall gap | Kill: write / recall gap | Node CPU µs per request | Resident GB | Within the limits |
|---|---|---|---|---|---|---|---|---|---|
| `baseline` | 0.05 | 4.64 / 692 | 6.82 / 410 | 240,749 | 68 / 20.9 | 184 / 16.1 | 23.6 | 8.4 | no |
| `7892d82` | 0.04 | 1.05 / 3.01 | 3.82 / 8.16 | 0 | 15 / 1.5 | 61 / 2.6 | 23.5 | 5.4 | yes |
| `baseline` | 0.05 | 3.97 / 223 | 6.24 / 297 | 0 | 63 / 2.2 | 224 / 7.6 | 23.1 | 7.3 | no |
| `7892d82` | 0.06 | 1.13 / 3.25 | 3.98 / 7.71 | 0 | 23 / 2.3 | 85 / 8.0 | 24.0 | 5.4 | yes |
| `baseline` | 0.07 | 3.76 / 222 | 6.11 / 235 | 168,900 | 61 / 3.0 | 188 / 5.7 | 23.3 | 7.3 | no |
| `7892d82` | 0.08 | 1.04 / 2.98 | 3.90 / 7.46 | 0 | 39 / 1.3 | 58 / 3.7 | 23.8 | 5.2 | yes |

A gap is the longest one between the event and the next event; after the handoff it exceeded the goal of 20 ms in two runs.
No higher rate was run, so 500,000 is a lower bound, far below the goal of 1,400,000. The nodes used 12 of the 32 cores.

## Beside Redis

Machine B, 8 cores, alternately, with at most 0.02% steal time. relaymem was at `aff3704` for `steady` and `point`, and at `440bd0a` for
the others. [docs/peers.md](figures-of-earlier-commits.md#results) has the commands and the saturation figures. Each row is one rate search, and
each entry is "thousands of requests/s: recall p99 / write p99", in ms.

| Workload | System | Probes of 4 s | Confirmations |
|---|---|---|---|
| `steady` | Redis | 25.5: 651 / 348; 21.0: 350 / 193; 16.5: 23.42 / 45.82; 12.0: 9.41 / 27.14; 8.4: 5.66 / 13.12; 5.4: 4.03 / 12.54; 6.9: 5.34 / 12.54; 6.2: 4.48 / 12.42 | 5.8: 4.19 / 11.14 |
| `steady` | relaymem | 461.1: 5.86 / 7.97; 379.7: 2.83 / 5.89; 420.4: 3.81 / 7.01; 440.8: 5.92 / 7.94 | 399.4: 2.78 / 5.98 |
| `steady` | Redis | 24.8: 37.63 / 57.86; 20.4: 10.62 / 27.90; 16.1: 9.15 / 23.04; 11.7: 7.14 / 16.64; 8.2: 5.06 / 14.02; 5.3: 3.14 / 9.86; 6.8: 4.02 / 10.94; 7.5: 4.61 / 11.90 | 7.1: 5.09 / 12.54; 5.6: 3.46 / 9.66 |
| `steady` | relaymem | 446.3: 6.21 / 8.90; 367.5: 4.51 / 7.90; 406.9: 27.01 / 9.47; 387.2: 135 / 23.04 | 349.1: 2.22 / 5.79 |
| `steady` | Redis | 20.8: 119 / 94.21; 17.1: 19.84 / 44.29; 13.4: 7.33 / 19.84; 9.8: 4.13 / 11.14; 11.6: 5.70 / 15.10; 10.7: 4.86 / 12.29 | 10.2: 3.94 / 10.37 |
| `steady` | relaymem | 465.8: 6.69 / 8.58; 383.6: 2.56 / 6.62; 424.7: 259 / 51.71; 404.1: 34.56 / 9.73 | 364.4: 3.87 / 6.82 |
| `point` | Redis | 982.3: 41.73 / 44.54; 808.9: 3.65 / 7.97; 895.6: 7.26 / 14.85; 852.2: 4.86 / 10.37 | 809.6: 2.77 / 5.22 |
| `point` | relaymem | 1108.1: 56.58 / 29.31; 912.6: 3.73 / 7.58; 1010.4: 6.14 / 11.20; 961.5: 5.95 / 38.91 | 867.0: 3.78 / 9.22 |
| `point` | Redis | 1239.0: 20.35 / 24.96; 1020.4: 3.15 / 8.13; 1129.7: 4.83 / 8.51; 1184.3: 9.02 / 12.99 | 1073.2: 7.65 / 13.76; 847.3: 3.98 / 9.09 |
| `point` | relaymem | 1049.7: 102 / 204; 864.5: 3.12 / 7.65; 957.1: 4.05 / 10.62; 1003.4: 6.43 / 12.35 | 909.2: 3.87 / 8.26 |
| `point` | Redis | 1337.8: 50.69 / 47.87; 1101.7: 4.83 / 8.96; 1219.8: 6.50 / 12.86; 1160.7: 39.42 / 45.31 | 1046.6: 5.57 / 10.88; 826.3: 4.19 / 9.41 |
| `point` | relaymem | 928.9: 44.54 / 144; 765.0: 4.90 / 9.41; 847.0: 2.51 / 6.27; 887.9: 4.67 / 13.63 | 843.5: 3.12 / 13.18 |
| `write-only` | Redis | 180.7: 23.94; 148.8: 13.50; 164.8: 12.80; 172.7: 15.04 | 164.1: 11.90 |
| `write-only` | relaymem | 89.9: 10.11; 97.8: 96.77; 93.9: 9.79 | 89.2: 25.47; 70.4: 5.82 |
| `many-clients` | Redis | 14.7: 41.47 / 206; 12.1: 14.40 / 64.00; 9.5: 6.53 / 24.83; 6.9: 7.33 / 23.17; 4.8: 4.00 / 14.78; 5.8: 5.22 / 17.54; 5.3: 5.25 / 17.66 | 4.6: 5.09 / 16.19; 3.6: 4.29 / 15.49; 2.4: 5.28 / 17.15 |
| `many-clients` | relaymem | 105.9: 38.91 / 19.20; 87.2: 2.78 / 4.80; 96.5: 33.02 / 21.12; 91.9: 38.14 / 22.40 | 82.8: 2.27 / 5.02 |

- The goal of twice the best peer is met on `steady` and `many-clients`, and **missed on `point` and `write-only`**.
- `write-only` and `many-clients` had one search each. Their second and third saturation figures are from `--saturate --duration 4`.
- SOFAJRaft, the best peer on `many-clients`, was not run again, so that ratio is not from side-by-side runs.
- Four of relaymem's `steady` probes between 387,000 and 425,000 had a recall p99 of 27 to 259 ms, worse than earlier probes at higher rates. The cause was not found.

## Simulator

Machine A, 32 cores: `./relaymem simulate --seed 1 --seeds N --threads 32`.

| Commit | Seeds | Result |
|---|---|---|
| `2700e6b` | 1 to 1,000,000, in 6 min 34 s | 103 failed. The 50 that are printed were all liveness timeouts. |
| `aff3704` with the change of `440bd0a` | Those 50 | 286748 and 440316 failed. |
| `440bd0a` | 1 to 650,000, in two parts | None failed. |

## Final runs

These `main-job` runs of e738091 are not in [docs/performance.md](figures-of-earlier-commits.md). None had a wrong answer.

| Machine | Requests/s | Recall p99, ms | Remark |
|---|---|---|---|
| A, 8 cores | 240,000 | 139, 133, 9.6 | At most 0.2% steal time, but the generator needed 7.3 µs a request, against 6.4 at 230,000 on the faster host |
| A, 8 cores | 280,000 | 40, 496, 28 | 1,898 requests were not sent in the second run |
| B, 32 cores | 700,000 | 4.8, 4.5, infinite | The third run had 19% steal time, and 62% of its requests failed. `baseline` failed in all three runs between them. |

Saturation before the last round, in thousands of requests/s, relaymem against Redis: `steady` 542, 525, 548 against 30, 29, 24; `point` 1304,
1235, 1093 against 1156, 1458, 1574; `write-only` 106, 137, 130 against 213, 283, 352; `many-clients` 125, 152, 130 against 17, 22, 24.

## Before and after the last fixes

`main-job` on 8 or 32 cores. The code of the later commits differs little, and the hosts differ much.

| Commit, cores | Requests/s | Recall p99, ms | Steal, % |
|---|---|---|---|
| 07b125a, 8 of 32 | 200,000 | 2.0, 1.9, 2.5 | under 0.1 |
| 9a1e60b, 8 | 280,000 | 7.2, 13.4, 8.0; `baseline` failed over 1% in the runs between them | 0.5, 1.7, 0.2 |
| 07b125a, 32 | 600,000 | 10.0, 4.6, 3.3 | 0.2, 0.1, 0.1 |
| f10ae3f, 32 | 600,000 | 4.8, 4.2, 2.9; `baseline` failed 40, 23 and 7% | 1.1, 0.8, 0.0 |
| 9a1e60b, 32 | 700,000 | 4.7, 8.4, 6.5 | 0.3, 0.8, 0.5 |

**Steal time does not show a slow host, but the generator's CPU time does.** At 280,000 requests/s with no steal time, it needed 5.1 µs a
request in the run with a p99 of 2.7 ms, 5.8 µs at 7.3 ms, 6.1 µs at 22 ms, and 6.6 µs at 249 and 295 ms. On a slow host, over half of the
late recalls fall in the 20 s after the restart, even at 200,000/s.

Saturation of 9a1e60b with `--saturate --duration 6`, in thousands of requests/s, against the best peer: `steady` 487, 543, 467 against 29, 29, 29;
`point` 1146, 1215, 1134 against 1416, 1170, 1473; `write-only` 148, 136, 152 against 365, 334, 302; `many-clients` 108, 122, 147 against 57, 45, 49.
The later ratios on `point` and `write-only` are lower. They come from a search's probe on another host; the two commits were not run side by side.

On faster hosts, 9a1e60b needed 12.3, 10.9 and 12.6 µs a request at saturation. On e738091, `storm` had a goodput of 382,000, 366,000 and 360,000/s and a normal
p99 after 3.1, 1.6 and 1.5 s, and `small-users` a recall p99 of 3.1, 3.1 and 2.7 ms.

## On three hosts

`main-job` on 7e8274f, or on f10ae3f for the fast host. Both differ from 897bbf5 only by small fixes, none for speed.

| Cores, host | Requests/s | Recall p99, ms | Write p99, ms | Steal, % | Within the limits |
|---|---|---|---|---|---|
| 32 | 600,000 | 27.4, 3.7, 3.4 | 55.8, 7.7, 7.5 | 12.1, 0.1, 0.1 | 2 of 3 |
| 8 of 32, fast | 230,000 | inf, 4.2, 2.3 | inf, 9.3, 7.8 | 8.1, 0, 0 | 2 of 3 |
| The same | 280,000 | 594, 2.7, inf | 22.5, 7.8, inf | 1.5, 0, 5.2 | 1 of 3 |
| 8 of 32, slower | 230,000 | 11.3, 8.6, 6.4 | 13.4, 13.0, 11.8 | at most 0.1 | 0 of 3 |
| The same | 280,000 | 249, 295, 21.5 | 16.4, 24.1, 12.0 | 0 | 0 of 3 |
| 8, slowest | 160,000 | 3.9, 3.7, 3.5 | 9.9, 9.6, 9.6 | 0.3 | 3 of 3 |
| The same | 200,000 | 8.8, 6.6, 5.5 | 13.5, 12.2, 11.9 | at most 0.6 | 0 of 3 |

On the slower host at 280,000/s, `large-namespace` had a recall p99 of 16 to 303 ms, follower faults one of 153 ms or more, and `storm` did not
return to a normal p99 within 10 s. Three `steady` runs of 15 minutes that shared it had 8.0 to 8.8 ms.

On a separate machine with 8 cores, two such runs of 897bbf5 missed the limits. In the first, late recalls followed steal time: 0.1% in quiet minutes,
27% in the minute with 2.9% steal time. In the second, up to 68% were late in minutes 1 to 3 and 11 to 15, when the generator's two threads mostly needed 1.8 to 1.9
cores instead of 1.6. The result of a third run was lost before its check ended.

On 8 of 32 cores, 897bbf5 was within the limits at 280,000/s in `main-job`, `small-users` and `large-namespace`. **That gain is the host's, not the code's:** its generator needed 5.2 to 5.7 µs a
request. It was the second host tried. The first was given up after the fleet failed to load on it; there, `write-only` reached 59,000 and
50,000/s on cc91066, alternating with 62,000 and 59,000 on 9a1e60b, and `point` 590,000 between 682,000 and 542,000. That is too few runs to
exclude a loss of a tenth. One 32-core run of cc91066 without steal time had a recall p99 of 2.5 ms at 600,000/s.

## Commit 897bbf5 on a fast host

The last figures before the overflow thread. Times are in ms.

| Cores | Requests/s | Recall p99 | Write p99 | Write gap: handoff | Write gap: kill | Steal, % | Within the limits |
|---|---|---|---|---|---|---|---|
| 8 of 32 (`taskset`) | 280,000 | 3.6, 3.5, 2.4 | 9.3, 9.0, 7.9 | 17, 17, 12 | 76, 94, 95 | 0 | 3 of 3 |
| 32 (`--threads 6`) | 600,000 | 7.6, 5.9, 4.5 | 12.6, 10.8, 8.7 | 8, 13, 10 | 97, 99, 96 | 7.4, 5.2, 3.5 | 1 of 3 |
| The same, `baseline`, alternating | 600,000 | 4, 10 and 24% failed | 309, inf, inf | 46, 59, 52 | 223, 253, 277 | 0.2, 5.8, 2.9 | 0 of 3 |

| `--workload` | Load | Result of three runs |
|---|---|---|
| `steady` | `--saturate`, 6 s, another machine with 8 cores | 17.4, 16.1 and 15.6 µs of CPU per request on the five nodes together; at least the first overlapped another run's check |
| `steady` | 280,000/s for 15 minutes on that machine; two runs | Recall p99 9.5 and 485 ms; write p99 11 and 17 ms; the second failed 0.06% |
| `small-users` | 280,000/s, 15 s | Recall p99 1.6, 1.5 and 2.0 ms; write p99 at most 8.1 ms |
| `large-namespace` | 280,000/s, 15 s | Recall p99 3.5, 2.3 and 4.0 ms; write p99 at most 9.2 ms |
| `storm` | 280,000/s, and five times that for 10 s | Goodput 508,000, 492,000 and 493,000/s in the burst; no election; p99 normal 0.5, 0.8 and 1.3 s after it |
| `bench/workloads/paused-leader.json` | 280,000/s | Write gap 324, 333 and 358 ms; recall gap at most 7 ms; p99 normal after at most 0.6 s |
| `bench/workloads/follower-faults.json` | 280,000/s | Recall p99 4.0, 3.9 and 3.7 ms; 5, 6 and 4 of the 40 seconds exceeded a limit, by at most 6 ms for recalls and 9 ms for writes |

## Commit 095c494

Its figures on 8 cores are worse than those above, but the host differs. These runs alternated with 897bbf5. Each figure is one run's recall p99 in ms.

| Workload, requests/s | 095c494 | 897bbf5 | Steal, % |
|---|---|---|---|
| `paused-leader.json`, 280,000 | 33, 14; normal after 7.4 and 6.3 s | 58, 54; normal after 7.2 and 1.0 s | at most 0.2 |
| `large-namespace`, 280,000 | 6.6, 7.3 | 4.9, 5.3 | at most 0.2 |
| `main-job`, 160,000, on the slowest host | 50, 25, 35 | 96, 49, 47 | 4.6, 1.2, 4.7 against 3.7, 3.3, 0.3 |

**`large-namespace` became slower in both pairs.** The suspected cause is that the overflow threads take the one free CPU from the recall
workers. [A later comparison](overflow-thread.md#beside-the-recall-workers) supports that.

Other `main-job` runs on the host of the manual's figures:

| Commit, cores | Requests/s | Recall p99, ms | Generator, µs per request |
|---|---|---|---|
| 50a5d86, 8 | 280,000 | 7.6, 6.6, 5.4 | 5.9, 6.1, 5.9 |
| 7a22ff7, which differs from 095c494 by a refactoring, 8 | 280,000 | 4.1, 3.0, 10.0 | 5.8, 5.6, 6.0 |
| 50a5d86, 32 | 750,000 | 6.6 | 7.1 |
| 2c6404f, 32 | 1,000,000 | 23 | 6.0 |
| cbe41d4, 32, with the overflow thread and 1.4% steal time | 1,000,000 | 485 | 6.4 |

897bbf5 had 5.3 ms at 800,000/s on that host, so the rise from 600,000 to 700,000 on 32 cores is probably the host's, not the code's.

The 15-minute run that missed the limits did so in seconds 12 to 22 and 39 to 48. The generator then needed about 8 µs a request instead of 5.7 and at
least 1.8 cores for its two threads, while the nodes used less CPU than before. Why it slowed down is unknown.

## Commits 536ab26 and d9230f0

These runs checked the [shorter timeouts](answer-bound.md) for regressions, with the manual's commands on another host. They did not alternate
with 095c494, so a difference may be the host's. No answer was wrong. The manual keeps the figures of 095c494, which has three runs of everything.

| Workload on 536ab26; 8 of 32 cores and 280,000/s unless stated | Recall p99, ms | Other results |
|---|---|---|
| `main-job`, 250,000/s | 2.2, 2.4, 4.8 | |
| `main-job` | 3.4, 2.5, 6.0 | Write gap 13 to 17 ms at the handoff, 85 to 94 ms at the kill |
| `main-job`, 700,000/s on 32 cores | 11.5, 4.9, 4.9 | Steal time 3.6, 0.5 and 0.3% |
| `paused-leader.json` | 19, 47, 39 | Write gap 386 to 402 ms; p99 normal after 3.4 s, 7.7 s, and not before the next event |
| `follower-faults.json` | 7.1, 17, 324 | 17, 24 and 35 of 40 seconds over a limit |
| `storm` | | Goodput 423,000, 419,000 and 334,000/s; no election; normal 0.5, 1.0 and 3.0 s after it; one unexplained gap of 0.28 s |
| `small-users` | 2.6, 3.9, 2.6 | |
| `large-namespace` | 4.3, 18, 7.7 | |
| `steady`, 15 minutes | 3.9, 4.6 | A third run was stopped before its timed part |
| `steady --saturate` | | 346,000, 378,000 and 396,000/s; 17.2, 15.2 and 14.6 µs a request |

| `main-job` on d9230f0 | Recall p99, ms | Other results |
|---|---|---|
| 280,000/s on 8 cores | 3.5, 7.7, 21 | Write gap 10 to 12 ms at the handoff, 98 to 138 ms at the kill; no steal time |
| 700,000/s on 32 cores | 71, 42, 6.8 | No failed request; write gap 11 to 22 and 95 to 217 ms; steal time 10.1, 0.3 and 0.1% |
| The same, `baseline`, alternating | 63, 44 and 41% failed | Steal time 4.6, 1.5 and 0% |

**d9230f0 missed the limits at 700,000/s in all three runs**, and steal time explains only the first. Its behaviour differs from 536ab26 only after
an iteration of over 250 ms, which suggests the host, but no alternating runs show that.
