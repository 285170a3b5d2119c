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

## Second round: 4 bits first, then 4 more

The method and the machine are those of [engine-write-path.md](engine-write-path.md). Times now include the RESP reply, and
namespaces follow Zipf 0.99. In C, 40 KB of cold memory takes 2.0 to 3.3 µs, and the new kernel 1.1 µs per 1,000 vectors.

**Design (b192cdc).** The first pass reads 40 bytes per vector instead of 76. The other four bits of each component lie
beside the record's address, which a candidate needs anyway, so the second pass adds no dependent miss. On the default data, 31
slots reach it and 15 are scored. The int8 scan is the parent of that commit.

Each pair is from adjacent runs. The new code also has the faster encoder, which accounts for about 2 µs, so **the scan itself
wins on clusters, and loses on uniform vectors and at 768 dimensions**. Rows marked * are from intermediate versions.

| Data | int8, µs | 4 + 4 bits, µs |
|---|---|---|
| 300 × 1,000, 32 clusters with spread 0.5 | 17.7, 14.3, 16.6 | 15.6, 10.2, 12.3 |
| 100 × 1,000, uniform | 15.2, 19.1 | 14.8*, 21.5 |
| Near-duplicates | 19.1 | 19.9* |
| 16 tight clusters | 33.5 | 25.0* |
| 8 dimensions | 13.3 | 8.2* |
| 20 × 1,000, uniform, 768 dimensions | 176 | 227 |
| 1 × 100,000, 32 clusters | 567 | 549 |
| 37,500 × 8, no index | 5.8 | 3.6 |

| Step or alternative | Result |
|---|---|
| The first version | 14.8 µs against 15.9 for int8, in separate runs. Wrong guess: half the bytes, half the time. The first pass was only half of a search. |
| No second pass, which would save 32 bytes per memory | 15.3 against 12.2 µs on clusters and 31.4 against 15.7 on uniform vectors, in one process |
| Loading blocks: not ahead; one line of each; block by block; adjacent blocks in one loop (kept) | 19.8; 19.4; 14.9; 13.8 µs, in one process |
| Kernel in 16-bit lanes (6c1a7c1); 32-bit lanes (7ec5203); row by row (eb22f0d, kept) | 26; 23; 18 ns per cached block |
| SIMD exact score (6c1a7c1, removed by 7ec5203); SIMD second pass (not committed) | 40 against 33 to 55 ns; 10.4 against 11.1 ns |
| Near-duplicates with the first vector as axis | Lost to int8, 27.4 against 18.3 µs, because both residuals contain the axis's own noise. With the mean of the first 32 vectors: 19.9 against 19.1. |
| Two passes at 768 dimensions | Lost to int8, 363 against 171 µs: the 4-bit bound exceeds the spread of the scores. Above 128 dimensions, a limit that is reasoned, both halves are now in the first pass. |
| One sign bit first, or bounds for whole blocks | Reasoned: they exclude nothing on uniform vectors, and the survivors of one cluster lie in 40% of the blocks. |

**Hidden allocation.** With JDK 25, C2 boxed the `int` and `float` vectors that a loop carried, even as arguments: 160 bytes per
block. A cast to the exact class made it 560. The sums now pass through an array, and the kernels allocate nothing.

**Cold code.** The kernel reached C2 after 2.4 s of CPU time, mostly because the Vector API's own fallback code became hot and
filled the compiler's queue. With the kernels' thresholds scaled by 0.02 it took 0.5 s. `EngineWarmup` now only triggers
the compilation and waits: 1.3 s of CPU in a fresh JVM, including class loading, against 1.8 and 2.6.

**What remains** of about 12 µs: 3 to load blocks, 1.9 for the kernel, 2 for selection and the second pass, 2.2 to load
15 records, 0.9 to score them, and 1.2 to encode.
