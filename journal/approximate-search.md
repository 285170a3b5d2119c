# Approximate search

**Problem.** An exact search of 1,000,000 × 384 takes 27 to 38 ms of CPU, where pgvector's HNSW takes about one. The aim for `"exact": false` was twice its searches a second at a recall
of 0.97 or more, under concurrent writes.

**Constraints.** The search sees exactly the memories at its index and returns true scores. No stored format changes. Those who never ask pay nothing.

## Options

All but the last were reasoned. [Parallel search](parallel-search.md#approximate-search-first-estimates) has the first estimates.

| Option | Verdict |
|---|---|
| A graph | 0.6 ms for each insertion (pgvector built it in 109 s with 8 processes), and removals need repairs |
| Cluster numbers beside the exact index's slots | 3.5 ms, since the vectors of a cluster are scattered. Nothing for `int8`. |
| Lists of 4-bit codes with record addresses | 200 bytes an entry. The writer must report every removal and relocation. |
| **Lists of 1-bit codes with the hashes of ids** (e997705d) | 64 bytes an entry. Kept. |

**An entry is only a hint.** A search looks its hash up in the namespace's id table, and gives the record to the scorer of exact searches, which tests version, expiry and filter.
A removed memory is not found, and a rewritten one yields its current record. Records above the indexed version are scored directly, and the pin supplies those removed meanwhile.
So an error in the index can only lower the recall, the writer's only hook is for a dropped namespace, and the build needs no coordination with it.

The codes are those of RaBitQ (Gao and Long, 2024): the signs of the rotated residual, against a query of four bit planes. A candidate is scored if its estimate is within two standard
deviations of the k-th score, which is about 55 records for k = 10. With 1.5 the recall fell by 0.3 to 0.5 points, and with 3 it rose by 0.1 to 0.2.

## Data

"MiniLM" is all-MiniLM-L6-v2 of 282,000 distinct sentences from the comments of the JDK's sources; the queries are others of them. No million real embeddings were at hand, so
`TopicVectors` generates them. **They are easier than the real ones:** at 100,000 vectors, the tenth score was 0.58 against 0.59, but the first design had a recall of 0.979 against 0.949.
Every choice below was therefore made on MiniLM.

## How much to read

There is no setting, so the rule must adapt. With one list for each vector and 256 vectors for each centroid:

| Rule | Vectors | Entries read | Recall |
|---|---|---|---|
| Until 2.5 times the entries at the last change of the result | 100,000 | 16,400 | 0.949 |
| Three times | 100,000 | 22,100 | 0.964 |
| Until 1.5 times the entries at the last candidate (not committed) | 200,000 | 34,400 | 0.970 |

A sixth of the data for 0.97 was too much. These are the entries that a fixed budget needs for 0.97 among 200,000, computed with NumPy:

| Assignment | 781 centroids | 2,083 centroids |
|---|---|---|
| The nearest | 27,300 | 14,300 |
| Spherical k-means | 23,000 | 11,900 |
| The two nearest | 21,600 | 12,700 |
| The nearest, and a second by SOAR's loss (Sun, Simcha, Dopson, Guo and Kumar, 2023) | 12,200 | **6,500** |
| Spherical, with SOAR | 10,600 | 5,000 |

So each vector is in two lists, and there is a centroid for each 96 vectors, up to 4,096. Spherical centroids would leave larger residuals for the codes, and were not built.
Among 280,000, stopping at twice the last change then read 11,800 entries for 0.992. The rule by candidates read 140,000 for 0.999, since second entries keep yielding some.

## A new subject broke it

A test replaced all vectors by those of other topics, and the recall was **0.69** until the centroids were retrained. Vectors that are near no centroid are assigned almost at random,
so a search finds no improvement for a while and stops. Appending a new subject would have caused no retraining at all.

A later vector whose squared distance is two standard deviations above the build's mean now goes to a list of outliers, which every search reads. That test then had 0.957.
When outliers reach 3% of the vectors, the centroids are retrained.

## Results

One engine on one vCPU of a busy machine with 32 AMD EPYC (Zen 5) vCPUs, 400 queries, k = 10 unless given. Times are means, of two passes where two are given, and vary by a third.
[docs/peers.md](figures-of-earlier-commits.md#approximate-searches) has the comparison with pgvector.

| Vectors | Exact, µs | Approximate, µs | Recall | Build, s | Index, bytes a vector |
|---|---|---|---|---|---|
| MiniLM, 280,000 × 384 | 10,400 | 426, 338 | 0.989 | 12 | 154 |
| With k = 1 | 8,500 | 198 | 0.988 | | |
| With k = 100 | 10,500 | 2,093 | 0.994 | | |
| With a tag that 10% have | 4,700 | 563 | 0.972 | | |
| With 1.5 added to one component | 12,700 | 299, 242 | 0.989 | 14 | 154 |
| With `-XX:UseAVX=2` | 9,900 | 410, 327 | 0.989 | 30 | 154 |
| Its first 64 dimensions | 1,800 | 222, 299 | 0.982 | 9 | 114 |
| Topics, 1,000,000 × 384 | 31,800 | 378, 242 | 0.992 | 35 | 141 |
| Topics, 100,000 × 1,536 | 10,700 | 219, 144 | 0.994 | 14 | 504 |
| Uniform, 100,000 × 384, which no index helps | 4,300 | 5,065, 5,435 | 0.994 | 3 | 135 |

A search spends 41% on the codes, 13% on the distances of centroids, and about 25% on loading and scoring records. A build spends 30% on the codes of the centroids, 20% on their distances and 13% on the rotation.

## What stands in the way

- **After a restart, a node searches exactly for 35 s for each million vectors**, at a hundredth of the capacity. One thread builds an index, and no file holds it. Assigning on several threads would be the next step.
- A node indexes only when it is asked, so after a failover its clients can meet a node without an index.
- Lists come from `malloc`, without huge pages, and are read at about 5 GB/s.
- A filter that few neighbors satisfy and that has no postings costs an exact scan, after one lookup for each 32 vectors.
- `chaos` and the simulator send no approximate search. Their namespaces are too small for an index.
