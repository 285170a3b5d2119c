# What made the releases after f513f7e slower

## Problem

f513f7e held `main-job` at 450,000 requests/s with a recall p99 of 2 ms, and 1da26b19 [does not](time-in-1da26b19.md). 218 commits between them change the nodes' code.

## Method

The nodes of eight commits ran three times each, in rotation, on an otherwise idle machine with 32 AMD EPYC vCPUs. All used the generator and client of
1da26b19. Steal time was at most 0.3%, except 1.2% in the third run of 69dcbae6. No answer was wrong, and no request failed.

```sh
./relaymem bench --build CHECKOUT --workload steady --rate 450000 --duration 12
```

## Results

| Commit | Nodes' µs per request | Recall p50, ms | Recall p99, ms | Write p99, ms | Recalls confirmed by probes |
|---|---|---|---|---|---|
| f513f7e | 25.0, 24.7, 24.8 | 1.22, 1.22, 1.05 | 2.6, 2.5, 2.2 | 6.4, 6.3, 6.3 | None |
| 8168fc8c | 25.2, 25.2, 25.1 | 1.24, 1.22, 1.19 | 2.8, 2.8, 2.6 | 6.4, 6.3, 6.5 | None |
| e69098f8 | 25.3, 25.4, 25.0 | 1.46, 1.64, 1.42 | 2.9, 6.6, 2.9 | 6.1, 9.0, 6.0 | 3 to 4% |
| 998a4f4a | 30.4, 30.5, 29.9 | 1.25, 1.23, 1.18 | 2.5, 2.5, 2.4 | 4.5, 4.8, 5.0 | 26 to 36% |
| c1a6d1b | 26.9, 27.0, 26.7 | 1.40, 1.41, 1.42 | 3.3, 3.5, 3.3 | 7.1, 6.8, 7.0 | 4 to 5% |
| 69dcbae6 | 27.0, 26.8, 26.6 | 1.54, 1.53, 1.90 | 3.7, 7.8, 6.1 | 7.5, 10.0, 13.3 | 3 to 4% |
| 5c3cba44 | 26.8, 27.1, 27.1 | 1.61, 1.53, 1.78 | 3.6, 3.4, 4.4 | 7.5, 7.3, 9.5 | 3 to 4% |
| 1da26b19 | 27.3, 27.6, 27.3 | 1.85, 1.71, 2.06 | 4.4, 3.9, 5.1 | 9.5, 8.4, 11.3 | 2 to 3% |

- **CPU rose by 10% in all, and two thirds of that in one range,** from e69098f8 to c1a6d1b. It holds the partitioned engine (fbc503fc), the apply threads (f268751a) and the
  leader's reports (88a539ec). The range was not bisected further, because applying is being redesigned.
- **998a4f4a woke its apply threads for every batch,** until 6c918176. It has the highest CPU time and, with f513f7e, the lowest latency. Moving work off the `replica`
  thread thus buys latency with CPU. Our first reading blamed its 5 µs on the larger share of probes, but the run with the most probes had the least CPU time.
- **The 106 commits of fixes after c1a6d1b cost only 2% of CPU, but raised the p50 by 30%.** The guess before the run was one expensive fix; there is none. The rise is gradual,
  which fits small additions to one thread that is already over 80% busy. That cause is inferred, not measured.

Removing all of it would recover 2.5 µs, and the target needs 15. So the fixes keep their guarantees, and the work goes into the write path and the loops.
