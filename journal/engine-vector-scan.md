# Exact vector search: float32 or a quantized first pass

**Problem.** Searches are 27% of the default mix and by far its most expensive request. Five nodes share one 32 MB L3, so
most scans read from DRAM.

**Method.** Thread CPU time, k = 10, 64 dimensions, namespaces chosen uniformly. Variants ran in one JVM under separate
class loaders, in alternating batches, because separate runs of the same code ranged from 19 to 29 µs. The machine (8 vCPUs,
Zen 5) had a load average of 10 to 34, so compare only within a row.

**Roofline**, from a C loop on the same machine: one cache miss takes 215 to 260 ns with huge pages and 305 to 590 ns
without; 80 KB of cold memory takes 4.0 to 4.9 µs.

## Designs

1. **float32** (commit 16badc8, removed by 9c1d2e6): unit vectors in dimension-major blocks of 16, then exact rescoring.
2. **int8** (commit b1d582d): the same layout with a scale and a Cauchy-Schwarz error bound for each vector.
3. **int8 of the residual** (kept): each vector is split into a float32 coefficient along the namespace's first vector and a
   residual, and only the residual is quantized. The error is then proportional to the product of the query's and the
   vector's residual norms. It costs 4 bytes per vector and about 0.5 µs per write (7.4 against 8.0).

µs per search, two passes each. Clusters have a relative spread of 0.3; tight clusters and near-duplicates of 0.01.

| Namespaces × vectors | Geometry | float32 | int8 | int8 residual |
|---|---|---|---|---|
| 300 × 1,000 | 16 clusters | 52, 42 | 30, 25 | 28, 22 |
| | uniform | 42, 38 | 22, 20 | 21, 19 |
| | 16 tight clusters | 37, 36 | 33, 32 | 32, 31 |
| | near-duplicates | 48, 64 | 242, 296 | 19, 23 |
| 3 × 100,000 | 16 clusters | 3,660, 4,121 | 1,498, 1,649 | 1,340, 1,556 |
| | uniform | 3,236, 3,401 | 1,328, 1,277 | 1,193, 1,197 |
| | 16 tight clusters | 4,895, 5,039 | 4,613, 4,297 | 3,591, 3,177 |
| | near-duplicates | 4,970, 4,288 | 32,190, 30,018 | 1,988, 1,561 |
| 37,500 × 8 | 16 clusters | 5.6, 5.7 | 5.6, 5.9 | 5.7, 5.9 |

At 8 vectors all three run the same code: below 32 memories there is no index. The last column also has the last two
changes of the next table. Plain int8 would have lost to float32 on near-duplicates by a factor of 5 to 7.

## Smaller changes, each on top of the previous (300 × 1,000, clustered)

| Change | Search, µs | List, µs |
|---|---|---|
| First int8 version | 28.8 | 6.2 |
| Rescoring with `DoubleVector` (5d7c8a6, removed by b1d582d) | 28.9 | |
| Scalar rescoring again; load blocks, pages and records ahead of use | 28.5 | 4.9 |
| Residuals | 28.3 | 4.7 |
| Record prefetch without loops, and texts only for results | 27.4 | 5.2 |
| Threshold bisection over group maxima instead of all bounds | 26.5 | 5.2 |

Removing the block prefetch from the last version gave 32.6. Three further ideas gained nothing against 27.0 and were not
committed: one prefetch loop per page (27.6), four interleaved streams (27.7), and visiting blocks across pages to let the
hardware prefetch them (36.1).

## Wrong guesses, and what remains

- The estimate was about 6 µs per search. Timers inside a 21 µs search show 9 µs to load the blocks, 3 for the SIMD kernel,
  0.6 for selection, 2.7 to load 14 candidates and 2.2 to score them. Loading takes twice as long as in C, and the cause was
  not found. Java has no prefetch instruction, so loading and arithmetic do not overlap.
- SIMD rescoring looked like the obvious gain. It helped only on cached near-duplicates (103 to 78 µs).
- Vector width matters little: separate runs gave 20.5 µs with AVX-512, 24.3 with `-XX:UseAVX=2` and 26.7 with
  `-XX:MaxVectorSize=16`. No ARM CPU was measured.
- Cold code matters: the first 2,000 searches of a JVM take 397 ms, or 17 ms after `EngineWarmup`, which itself takes 830 ms.
- Reasoned, not built: a 4-bit first pass would halve the bytes but rescore about 60 candidates instead of 14. Several axes
  per namespace would help tight clusters. Exact duplicates tie, so they are all rescored in any design.
