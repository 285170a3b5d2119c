# What the correctness fixes cost

## Problem

The fixes after the release f513f7e changed the path of every write: [request ids](request-ids.md), [cluster time](cluster-time.md),
[expiry](expiry.md) and [paging](paging.md). This is their combined cost; no fix was timed by itself.

## Method

f513f7e and c525398 ran alternately, three times each, on 32 AMD EPYC vCPUs with 128 GiB. Steal time was at most 0.2%. Both used the
generator and client of c525398, with five CPUs for each node and seven for the generator, so only the nodes differ.

```sh
./relaymem bench --build CHECKOUT --workload main-job --rate 280000
```

## Results

All six runs were within the limits. Each had no wrong answer among 21.6 million, no failed request, and equal digests.
Values are in the order of the runs.

| Measure | f513f7e | c525398 | Change of the median |
|---|---|---|---|
| Nodes' CPU per request, µs | 30.96, 30.80, 30.91 | 30.88, 31.05, 31.42 | +0.5% |
| Nodes' resident memory, MiB | 4,538, 4,540, 4,498 | 4,689, 4,576, 4,680 | +3.1% |
| Recall p50, ms | 1.04, 0.97, 0.96 | 0.98, 0.96, 1.01 | +1% |
| Recall p99, ms | 2.42, 2.34, 2.37 | 2.42, 2.38, 2.48 | +2% |
| Recall p99.9, ms | 6.27, 4.19, 3.82 | 3.92, 3.81, 4.29 | -6% |
| Write p50, ms | 4.80, 4.74, 4.74 | 4.74, 4.70, 4.86 | 0% |
| Write p99, ms | 7.71, 7.62, 7.68 | 7.58, 7.78, 7.84 | +1% |
| Write p99.9, ms | 22.1, 21.1, 17.5 | 15.4, 22.0, 29.7 | +4% |
| Write gap in the 15 s from the handoff, ms | 10.1, 9.4, 9.0 | 9.5, 19.3, 11.4 | +21% |
| Write gap in the 10 s from the leader's kill, ms | 48.3, 70.1, 53.3 | 70.7, 59.2, 49.1 | +11% |
| Recall gap in those 10 s, ms | 3.8, 3.7, 8.1 | 9.0, 6.5, 5.5 | +71% |
| Write gap in the 20 s from the restart, ms | 11.8, 8.9, 14.8 | 12.3, 19.2, 19.1 | +62% |
| Recovery of p99 after the kill, s | 0.1, 0.1, 0.1 | 0.1, 0.1, 4.0 | 0% |
| Recovery of p99 after the restart, s | 9.4, 0.0, 17.5 | 0.0, 18.3, 9.3 | -1% |
| Duration of the restart, s | 9.3, 8.9, 9.2 | 9.1, 9.0, 9.2 | 0% |

- Only resident memory has ranges that do not overlap: about 28 MiB more for each node. The cause was not profiled.
- The four gaps have higher medians. Each is one maximum per run, so three runs neither show nor exclude a regression.
- With a 10 ms round trip, both builds need the [same number of round trips](network-delay.md#baseline-at-10-ms).

## Not measured

Saturation. Writes are 11% of `main-job`, and the nodes used under 9 of their 25 CPUs, so these runs could hide a slower write path.
`./relaymem bench --build CHECKOUT --workload write-only --saturate` would show it. It was scheduled after the delayed runs, whose
script timed out first.
