# Counting overhead towards max-memory

**Problem.** `max-memory` counted only content. Three nodes with `--max-memory 128m`, filled with namespaces of one 56-byte text with a TTL, took 1,376 MiB each.

## Options

| Option | Verdict |
|---|---|
| Count the allocator's bytes | They differ between nodes, with freeing and fragmentation, and `MEMORY_FULL` must be equal on all. |
| Add a fixed cost to each memory and namespace | Typical data would count 10 to 25% more, so finalizing an upgrade would fill a cluster that was 85% full. |
| **Count fixed costs only beyond what the planned factor covers** | Chosen |

The plan already allows 1.4 bytes of RAM for each counted byte. So the overhead is `40 × memories + tags + 56 × expiring memories + 224 × namespaces`, which are
the measured costs divided by 1.4. It counts as far as it exceeds an eighth of the content, plus 1 MiB.

- **The switch from version 1 converts nothing.** Every node maintains the four counts at both versions, and a snapshot's load recomputes them. The version only selects whether they count,
  and it changes on an idle engine. No format or digest changed.
- The excess over the eighth is additive, so the bound that keeps writes [parallel](parallel-apply.md) tracks it like the bytes. That bound now reserves about four times a command's
  size, so writes become serial a little earlier.
- `logical_bytes` includes the counted overhead. A separate field would have left the existing alert silent on a full cluster.
- The free MiB keeps the tests with limits of a few kilobytes meaningful.

## Results

`OverheadTest` fills 16 MiB. The ratio is native bytes without request ids, and includes up to 0.17 that is fixed: the free MiB and the slots' schedules. An entry of an expiry tree has since grown by 4 bytes.

| Memories in a namespace | Each memory | Memories | Ratio |
|---|---|---|---|
| 1 | 3 bytes of text | 59,303 | 1.32 |
| 1 | The same with a TTL | 49,994 | 1.56 |
| 14 | The same | 123,956 | 1.45 |
| All | The same | 137,300 | 1.15 |
| 65 | No TTL | 236,405 | 1.41 |
| 1,000 | 64 tags of one byte | 92,500 | 1.53 |
| 1,000 | A vector and a TTL | 50,500 | 1.43 |
| 50 | Typical: 220 bytes of text, 2 tags and a vector | 32,800 | 1.33 |

The first case again, on three processes with 20 vCPUs, and so a young generation of 256 MiB, 100 s after the fill:

| Build | Namespaces | Native MiB without request ids | Bytes for each namespace | Resident MiB |
|---|---|---|---|---|
| 1da26b19 | 1,339,889 | 844 | 661 | 1,368 to 1,382 |
| 85e6b89c | 332,180 | 177 | 558 | 613 to 642 |

The plan for those nodes is 192 MiB, 392 for that JVM, and the log. The [expiry trees](expiry-trees.md) saved the 100 bytes.

## Not done

- The first design omitted tags. Their lengths alone would have made the ratio 2.3 with 64 short ones, so the expiry trees' totals count them too.
- **A smaller namespace.** It takes about 330 bytes: a header of 170, an id table, and a version page with its directory. Inline forms for one memory would save about 100.
  At 10 typical memories in a namespace, that is 2% of the RAM, and every reader would need a second case.
- Version histories stay uncounted, or a full cluster would refuse to replace a memory by one of the same size.
- The unused lanes of a vector index, postings and fingerprints cost more than they count. The first two differ between nodes. With one vector of 1,536 dimensions among
  32 short texts, the ratio is 5.2.
