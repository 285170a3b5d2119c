# Exact recalls and snapshots beside one writer

**Problem.** A recall must return the state at exactly one index. A search of 100,000 vectors takes over 1 ms and a snapshot
seconds, and the writer must not wait for either. The choices here are reasoned; no alternative was built.

| Option | Why not |
|---|---|
| Hold a read lock for the whole scan | The writer is the consensus thread. |
| Optimistic reads with retry | A busy namespace would never finish a long scan, and readers would follow freed addresses. |
| Copy-on-write indexes | Every write pays, and a large namespace is copied during each snapshot. |
| `StampedLock`, released between steps | Readers can overtake a waiting writer. |

**Chosen: pins.** Records are immutable and carry their version. The state at index I is the current records up to version
I, plus those removed since, which the writer hands to the pin. Nothing is copied, and short recalls need no pin.

- The vector index fills a vacated slot with its last vector. Scanning downwards therefore misses nothing, but can see a record
  twice, so later steps check for repeats.
- A list resumes by (version, id), and merges the removed records at the end.
- A snapshot pins lazily: the writer pins a namespace before its first change, and the snapshot thread pins the rest. It
  releases each pin once that namespace is written.
- An expiry entry changes several namespaces, so the writer keeps all their locks until it has published the index.

**Deltas** follow from the version index, whose suffix is exactly the records since the last snapshot, and a bounded log of
deleted ids. Merging deltas in levels was rejected for a simpler rule, a new base at 256 parts: with a snapshot for every 64 MB of
log, that rewrites 20 GB for every 16 GB written.

**Do the tests detect faults?** With the merge of removed records disabled, `PinnedScanTest` failed in both cases and the
threaded `ConcurrencyTest` in one of three. With the quantization error bound 5% too small, `ErrorBoundTest` failed in five of nine.

**Remaining risk.** A reader that the kernel deschedules within a step still delays the writer, if both need the same one
of the 64 locks.
