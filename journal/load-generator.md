# The load generator

**Problem.** It shares 8 cores with five nodes, has 3 µs of CPU per request, must not pause for more than 1 ms, and must
check every answer of up to 250 million requests.

## Checking without storing the answers

| Option | Result |
|---|---|
| Record every answer, check afterwards | Reasoned: about 1.5 KB per answer, or 12 GB in 15 minutes even at 8 bytes per returned memory. |
| A full replica in the generator | Reasoned: it repeats the nodes' work on the same cores. |
| Contents derived from (key, revision), with one long of state per key | Chosen. |

A text starts with its revision and continues with a slice of a 16 KB pool, so checking it is one `Arrays.equals`. A key
has one write in flight at most, which orders its revisions without a log index; other systems can therefore be checked
too. Only writes, reads that a later write overtook, and 1% of lists and searches are recorded, off-heap.

The costs: concurrent writes to one id are never tested here, inserts reuse forgotten ids, and when every id of a small
hot namespace has a write in flight, the write moves to another namespace.

Drawing inserts and forgets independently makes a namespace's size a random walk: about ±480 of 1,000 memories in 60 s
for the hottest (reasoned). Toggling a uniformly chosen id among twice as many ids as memories keeps it level.

## CPU and pauses

`steady --saturate --set saturation_concurrency=1024`, one 10 s run each with async-profiler attached, on 8 vCPUs of which
unrelated builds took 45 to 60%. The shares are more reliable than the absolute figures.

| Variant | Requests/s | µs per request | Loading key states | GC pauses |
|---|---|---|---|---|
| First version, ZGC | 100,000 and 80,000 | 6.5 and 7.1 | 20% | 0.02 to 0.34 ms at the safepoint |
| Serial GC with huge pages | 77,000 | 7.5 | 19% | 12 ms |
| States loaded in their own loop, gets scan one cache line; ZGC | 113,000 | 5.9 | 9% | not logged separately |

**Wrong guesses.** Parsing was expected to dominate, but the largest cost was the cache miss on each returned memory's
state (4.8 MB in all). Huge pages were expected to reduce it, and did not. Loading all of an answer's states before using
any lets the misses overlap. After that, system calls were 22% and RESP parsing about 9%.

In the first run, whole safepoints, including the wait for descheduled threads, took up to 20 ms. `point` cost 2.5 µs per
request at 214,000 requests/s. **The 3 µs target for `steady` has not been shown**; it needs an otherwise idle machine.
The next candidates are the cache misses along `Attempt`, `Call` and `Submission` (about 9%), and a longer send interval.

Requests are short-lived objects, not pooled (reasoned): with hedging, a pooled call could be reused while an old attempt
still refers to it.

## Send interval (reasoned)

A round of sends costs five writes and five reads, whatever its size. At 280,000 requests/s, 250 µs collects 70 requests.
It adds 125 µs to the mean latency, which is counted against the system.

## Warm-up and rate search

The first warm-up started at a quarter of the rate. Offering 150,000 requests/s that way to cold nodes on the loaded
machine gave 3,500 answers/s and five elections. It now starts at a sixteenth and doubles; the effect was not measured.

The search descends from saturation instead of bisecting the whole range, because one probe failed by noise would
otherwise discard the upper half (reasoned).
