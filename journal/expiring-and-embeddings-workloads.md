# Checked workloads with TTLs and real embeddings

**Problem.** No timed run had a TTL outside the noisy user's mass expiry, a search with a tag, or namespaces of different sizes. The
checker assumed that only the generator changes a memory, which an expiry breaks.

## Judging expiry

The promise: no memory is absent 1 s before its expiry time, present 1 s after it, or present at an index after one at which it was absent.
The generator knows the expiry time only as an interval, from the write's first transmission to its acknowledgement, plus the TTL.

| Option | Verdict (reasoned) |
|---|---|
| Accept any absence of a memory with a TTL | It could not see an early expiry, or a lost write with a TTL. |
| Ask for `FULL` results, and use the returned `expires_at_ms` | It changes the replies that are being timed, and trusts the system's own time. |
| Record every returned memory with a TTL | About five records per request: 10 GB in a minute at 1,400,000 requests/s. |
| Record a present memory only from 1 s before its earliest expiry, and every absence | Chosen. No right answer can show it absent earlier, so nothing is lost. |

The earliest time is stored before the write is sent, in one of two slots of its key, by the revision's parity. The history then has, for each
revision, the last index at which it was present and the first at which it was absent. A forget's count of 0 or 1 is one more such observation.

An exactly checked list or search may omit a memory only if its time may have passed **and** no answer showed it at that index or a later one.
So a memory that vanishes from lists while gets still find it is wrong, even within the tolerance. `BenchmarkTest` plants that defect, an early
and a late expiry of 1.2 s, and a revival.

Two decisions keep the workload from becoming easier than `main-job`:

- The loaded memories have no TTL. Otherwise five sixths of the data would be gone after a minute at a low rate.
- "Half of the writes" is taken literally. Forgets are 40% of the writes, so five of six inserts and replacements have a TTL.

Not checked: that the memories of a namespace expire in the order of their times. The engine does that, but does not promise it.

## Lognormal sizes

Under Zipf 0.99, the first of 300 namespaces gets 15.5% of the traffic. With sigma 1.2 and a mean of 1,000, a random size for it lies between 46
and 5,100 memories in 95% of the draws, so two runs could not be compared. Sorting the sizes by rank would make the workload a test of one large
namespace. The sizes are therefore fixed: rank 1 gets about the mean, and later ranks walk through the quantiles by the golden ratio. The mean
size that a request sees is then between 1,000 and 1,300, which `DatasetTest` asserts.

## The cost of 1,024 dimensions

A vector is a centroid plus three slices of a 20 KB noise pool, so making one is a single pass. Replies carry no vectors. The reference now makes a
vector only when a sampled search needs it, and computes its length once.

On 32 idle AMD EPYC vCPUs, `./relaymem bench --workload embeddings --rate 60000 --duration 20` at c51e7d87 cost the generator 14.2 µs per
request, client included, which is 0.85 of a core.
