# The generator's own CPU time

**Problem.** The generator took 7.3 µs per request, client included, so its 7 of 32 cores ended below 1,000,000 requests/s. 1,400,000 needs about 4 µs.

## Where it went

async-profiler on one generator thread, `steady` at 100,000 requests/s, on 2 of 32 AMD EPYC vCPUs of a busy machine; two runs of 8.0 and 8.2 µs:

| Part | Share |
|---|---|
| The client library | 38 to 40% |
| Sending, receiving and polling | 25 to 30% |
| The checker; of that, loading key states; comparing texts | 19 to 21%; 6%; 3.5% |
| The request factory; of that, loading key states | 5 to 6%; 2% |
| Netty, the collector and the compiler | 6% |
| Stages and measurements | 2% |

So the generator's own code was 2.2 µs. Even without it, the rest exceeds 4 µs at this rate. Recording latencies, which was expected to matter, is 0.5%.

## Changes

Commit 19e9b2f8 has three:

1. **Key states are loaded for many answers at once.** The checker already loaded the ten states of one answer together, but then waited for them.
   Java has no prefetch instruction, so the only way to overlap more misses is a longer loop. Contents are still checked on arrival; revisions and
   versions wait until the thread next sends, or for 512 memories. That checks no less: the thread sends no write in between, and a memory that
   another thread overwrites meanwhile goes to the history, which judges it by the time of its request. All 19 planted defects of `BenchmarkTest` are
   still found.
2. **The factory draws 64 keys at once** and loads their states.
3. **Ids and revisions are decoded in one long**, and a memory's tags are derived without a data-dependent branch.

One cluster on 10 vCPUs and one generator thread on 2, alternating, `--workload steady --rate 140000 --duration 7 --threads 1`, on a busy machine:

| Variant | Generator µs per request | Recall p50, ms | Collection pauses in 7 s |
|---|---|---|---|
| Before | 6.29, 6.67 | 1.18, 1.06 | under 1 ms in all |
| The three changes | 6.02, 6.40 | 0.57, 0.90 | under 1 ms in all |
| With the parallel collector and huge pages | 6.01, 7.32 | 0.52, 0.76 | two, of 6 ms in all |
| With that and compact object headers | 5.83, 5.96 | 0.63, 0.69 | two, of 9 to 10 ms in all |

The gain is 0.3 µs, in both pairs. The three were not timed separately: this machine's noise, a factor of two in a micro-benchmark of the checker,
exceeds each of them. In the profile, the checker's state loads fell from 6.1 to 3.3%, the factory's from 1.9 to 1.3%, and decoding from 2.7 to 0.5%,
though that run was overloaded.

## What did not help

- **Another collector.** In a micro-benchmark of the factory and the checker, the serial collector halved the factory's time (140 to 310 ns, against
  470 to 690 with ZGC, which gets no huge pages on this kernel). **A wrong guess** followed: that the whole generator would gain a fifth. It gained
  at most 0.4 µs, for pauses of 1 to 5 ms that count as the cluster's latency. ZGC stays.
- **Comparing texts in blocks of 32 bytes**, to avoid the branches of `Arrays.equals` on random lengths: 571 to 881 ns per request for the whole
  checker, against 574 to 817 (the minima of three alternating runs). Dropped.
- **Giving each thread its own namespaces** would make the states fit its cache. Not built: a write of one client would then never be recalled by
  another, which is the case that finds stale answers.
- **Padding the acknowledged index of each namespace** (reasoned): a thread reads a namespace's index about 1.4 times between two writes to it,
  so most reads miss with or without false sharing.

## What stands in the way

CPU per request is not a constant of the generator. A thread that has time left wakes for each reply and sends every 250 µs, so it spends that time
on system calls; a busy one batches. The figure that decides the highest rate is that of a busy thread.

On 32 idle AMD EPYC vCPUs, `steady` cost the generator 5.8 µs per request at 900,000 requests/s through the barrier, and 6.7 to 7.7 µs with probes
(c51e7d87, before the changes above). **The 4 µs have not been reached.** Seven threads at 5.5 µs would end at about 1,270,000 requests/s
(calculated). The generator's own code is now about 1.9 µs of a request; the rest is the client library and the kernel. What could still give 0.3 µs or more (reasoned):

- Checking a reply while it is parsed, instead of building a table of offsets and reading it again.
- Fewer allocations. The parallel collector's log shows 800 bytes per request, client included.
- Fewer sends. Each thread writes to five nodes every 250 µs, whatever the rate.

A run at 700,000 requests/s had five threads that were 92% busy beside two idle CPUs. One thread for 120,000 requests/s instead of
150,000 was still too few: `expiring` at 450,000 kept four threads 97% busy at 8.65 µs, and collapsed twice (a832c0be). There is now one for 100,000, and
the seventh CPU gets one above 660,000. That rule has not been timed against the old ones. With seven threads, 48b0d8b2 with two
changes to the nodes served all of 850,000 and 900,000 requests/s, at 6.8 and 6.9 µs in the generator: its threads are about 85% busy at almost any rate,
so only a run that saturates them will show the real bound.

## The public API

`--set client=api` sends through `RelaymemClient`, and checks the returned records. At 300,000 requests/s with two clients it cost 13.5 µs per
request and reached 268,000/s (32 vCPUs, 9188deed), so there is now one client for 75,000 requests/s. Part of that cost is the benchmark's: in a
profile of an overloaded run, turning the records back into bytes took 18% of the time, probably mostly for cache misses on objects that the client's thread had
made. The client's own copying took 7%.
