# Removing what served five nodes on one host

## Problem

[Pinning](cpu-pinning.md), a raised nice value and two long [warm-ups](cold-start.md) were built for five nodes that shared 8 CPUs.
A deployed node has its own cores. It also got one event loop on any machine, because only `cluster up` chose more.

All runs used 32 AMD EPYC vCPUs, with five CPUs and four loops for each node. Each figure is **one run**, and none had a wrong answer.
[Performance](figures-of-earlier-commits.md) defines the short `main-job`. `steady` ran for 8 s after 12 s of warm-up.

## Each removal

Short `main-job` at 600,000 requests/s, at most 0.2% steal time. Each row differs from the one above by one commit. Times are in ms.

| Removed | Commit | Recall p50, p99 | Write p99 | p99 in the kill's second | CPU per request, µs | Restart, s |
|---|---|---|---|---|---|---|
| The nice value | d898838 | 1.74, 4.61 | 8.4 | 18 | 23.2 | 8.8 |
| Claims, pinning and time slices | 9830e7b | 1.75, 5.12 | 9.1 | 24 | 23.1 | 9.3 |
| The warm-up of a serving node | f74ca3d | 1.66, 4.96 | 9.0 | 15 | 22.9 | 9.1 |
| The long warm-up before the ports open | 9086671 | 1.77, 5.28 | 9.7 | 13 | 23.2 | **2.7** |

The nice value was never set on a node with its own CPUs, so its parent was not run. Single runs cannot resolve differences of 0.5 ms.

## The time slices came back

**A wrong guess:** that the pinner did nothing at low load. It also shortened the scheduler slices of the loops and the WAL. Without them,
p99 at 3,500 requests/s was near the default slice of 2.8 ms, presumably because a woken loop waited behind the compiler.

| `steady`, recall p99 in ms | Default slices | Short slices |
|---|---|---|
| 3,500/s: 9830e7b, d898838 | 2.72 | 1.58 |
| 3,500/s: 1feb47d, slices set from outside | 2.56 | 1.29 |
| The same at 35,000/s with a 2 ms round trip | 4.01 | 4.00 |
| The same at 400,000/s, with 1.5 and 4.6% steal time | 5.95 | 5.50 |

9dd3841 restores only the slices. Each thread sets its own, once.

## The warm-up before the ports open

Plain clients give a restarted node its full share at once. Short `main-job` with 1,000 of them at 50,000 requests/s:

| Request warm-up | Recall p99, ms | Worst second after the restart, ms | Failed | Restart, s | Steal, % |
|---|---|---|---|---|---|
| Long and short (f74ca3d) | 6.9 | 12 | 0 | 9.6 | 0.7 |
| Short (9086671) | 25.9 | 184 | 46 | 3.1 | 1.0 |
| None (9086671 without its call of `warmUpRequests`) | 5.3 | 64 | 0 | 2.5 | 0.3 |

- Without the long warm-up, plain clients have one or two slow seconds, and the node is back 6 s sooner. It stays removed.
- It also hid that a node opened its ports before it had caught up: the failures were `REPLICA_BEHIND`. ce794fb fixes that cause. At
  100,000 requests/s, 58 requests failed before that commit and none after it.
- The short warm-up shows no gain here and costs 0.6 s. It stays for the 2 s reply bound on [two cores](cold-start.md).
- **Failed:** the same comparison at 100,000 to 280,000 requests/s. p99 exceeded 100 ms in every variant, and from 200,000/s the generator was full.

## Sizing

| Load | Loops | Result |
|---|---|---|
| Saturation on two CPUs | 1 (f810503); 1 and the overflow thread (e30c2df); 2 (c11d4bb, no probes) | 486,000; 631,000; 650,000 requests/s |
| 3,500/s on five CPUs (caaa699) | 1; 4 | 437; 494 µs of CPU per request |

The first rule gave one loop below four CPUs; the first row changed it. The second shows what the capacity costs at mean load. The rule for three CPUs
and the limit of eight loops are not measured. Heap sizes must be known before the JVM starts, so `relaymem node` first runs `NodeFootprint` in a short JVM,
which knows the cgroup's limits. The JVM's percentage options were not used, because they would also enlarge the old generation.

## The result of all changes together

[Performance](figures-of-earlier-commits.md) has the series against f513f7e. Two regressions remain, and neither was profiled:

- At 700,000 requests/s on loopback, recall p99 is 12 ms against 5.5 to 8.6. On 9dd3841, before the client's probe backoff (3dd762a), it was 158 ms.
- With 2 ms at 35,000 requests/s, 850 recalls took the barrier on 9dd3841, and 16,131 and 17,176 on 14caac1. That is 0.9% of them, and p99 rose from
  3.69 to 4.86 and 5.02 ms. The backoff is the likely cause. On loopback at 280,000/s, 34 and 49% took the barrier, against 0.3%.
