# The main job after the redesign: the last runs

All runs are on a virtual machine with 32 AMD EPYC vCPUs. None had a wrong answer. [Performance](../docs/performance.md) has the series of 96024f4e at 750,000 requests/s, and
[the write tail](write-tail.md#what-stands-between-this-and-1400000-requestss) the stages of a write and what limits the rate.

## Where the time goes

| | Limit | Measured at 750,000/s, median run | Why |
|---|---|---|---|
| Nodes' CPU time for each request | 8 µs: the engine's work, parsing and sending | 17.4 µs, on 13 of the nodes' 25 cores | The profile is flat |
| Recall p50; p99 | A round trip on loopback, about 0.1 ms | 1.3; 4.3 ms | Batching and queueing on the loops |
| Write p50; p99 | Two round trips and an fsync, about 0.7 ms | 4.9; 10.8 ms | Paced batches, then the commit |

The run that missed the limits took 15% more CPU time for each request than the other two, with no steal time; the cause is unknown. Its recall p99 was 4 to 6 ms in the seconds before the kill,
229 ms in that second, and up to 49 ms from 2 to 7 s after the restart.

## A series lost to steal time

The first series, of 9dee246b, got a host with 20 to 60% of steal time. Its nine runs are no result, but show what overload does. The generator sent what it could.

| Build; offered thousands/s | Steal time, % | Served thousands/s | Failed requests |
|---|---|---|---|
| 9dee246b; 800 | 60, 51, 23 | 205, 323, 716 | 1,204, 0, 0 |
| 9dee246b; 700 | 43, 32, 20 | 461, 590, 686 | 0 |
| 1da26b19; 700 | 49, 37, 0.4 | 273, 436, 700 | 0 |

The next series began by loading 24 cores for 6 s, and would have stopped at 2% of steal time. On the first host, `main-job` then ran for 20 s at 280,000 requests/s, alternately:

| Build | Steal time, % | Recall p99, ms | Write p99, ms | Nodes' µs |
|---|---|---|---|---|
| 9dee246b | 9.2, 7.9, 0.0 | 6.3, 5.5, 1.7 | 17.0, 13.3, 5.6 | 29.7, 30.1, 22.0 |
| 1da26b19 | 6.1, 0.0, 0.0 | 11.3, 3.0, 2.6 | 20.4, 6.4, 6.4 | 34.8, 36.1, 35.4 |

## Single runs

| Commit | Run | Result |
|---|---|---|
| 9a497124 | `expiring` at 600,000/s | Recall p99 4.2 ms, write p99 16.5 |
| 9a497124 | `main-job` with `client=api` at 450,000/s, 30 s | Recall p99 7.8 ms, write p99 12.0; no failure |
| 9a497124 | `steady` at saturation, on a host with steal time | 894,000/s; Redis 36,500 |
| 9a497124 | `many-clients` at saturation, likewise | 279,000/s; Redis's run failed or timed out |
| 96024f4e | `point` at saturation, 16,384 in flight | 2,425,000/s; Redis with `--replica-recalls`, probably not its best configuration here, 357,000 |

## The last checks

They ran on 30 of the 32 vCPUs, partly beside other tests. 96024f4e differs from 616dbf06 in the tie of keyword scores.

| Product | `./relaymem` | Result |
|---|---|---|
| 96024f4e | `chaos fleet --seed 20270110 --background-rate 33000` | All 16 checks passed: 41 killed commands, 478,015 recorded requests and 5.6 million background answers |
| 96024f4e | `chaos --seed 20270111 --duration 100 --background-rate 750000` | All 28 passed: 2.0 million recorded requests and 268 million background answers, 738,681 in the median second |
| 616dbf06 | `chaos --seed 1621716719 --round-trip-ms 2`; `chaos --seed 20270112` | All 27 passed in each. On three shared cores, the first seed had once broken the 2 s bound. |
| 96024f4e | `simulate --seed 1 --seeds 200000` | No safety violation. [One seed](resumed-leader-stays-behind.md) failed its liveness phase. |

`./relaymem test` of 9a497124 on two busy cores was stopped unfinished after 116 minutes. One class had failed, [`ZoneCommandTest`](review-of-the-last-changes.md).

The whole suite then found two faults. `FleetChaosTest` killed `fleet add-cluster` between the deletion of the formatting marker and the creation of `options.json`, after which every repeat was refused; the marker now becomes that file by one rename.
And a test's debugger still looked for a field in the class that it had left.
