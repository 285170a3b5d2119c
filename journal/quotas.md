# Usage and quotas

**Problem.** Two connections of one tenant filled a half-empty cluster in 4 s. A third of the other users' writes then failed, and no metric, status or log named that tenant.

## Where a limit is checked

| Option (reasoned) | Verdict |
|---|---|
| On the receiving node, against its applied state | A retry of an applied write would be refused, and concurrent writes overshoot by all that is in flight: up to 256 MB a node. |
| The leader measures, and commits "this prefix is full" | Free on the write path, but overshoots by a period's writes: 10 MB in 100 ms at the rate of the incident. |
| The leader writes an allowance into each command | Tight only with reservations, which must survive dropped proposals and changes of the leader. It also changes the command's format. |
| When the write is applied, after its request id | **Built.** Exact, and a retry gets its first result. Every node must compute the same numbers. |

A quota change is a settings entry with another first byte, so the consensus core did not change. It names the revision that it read, and has no effect if its own prefix has changed since. One revision for all
prefixes would have failed concurrent changes of different tenants.

## The total of a prefix

A namespace's size is at hand in its partition. A prefix spans all 16, and expiry subtracts whole slots without visiting a record.

- Each total has a counter for each partition, which changes wherever the partition's logical bytes do. It is not stored: loading a snapshot counts again.
- An expiry of a slot's shared tree visits its entries, only while any total exists. A time-ordered map for each prefix was rejected: a forget-all would then visit the namespace's records.
- The sum is exact only for a write that runs alone, as for `max-memory`. The submitting thread keeps a bound: the last exact sum plus the most that later writes can add. A write that the bound cannot admit runs alone, and
  tightens it. Reading the counters without that was rejected, because a partition in the middle of a replacement shows too little.
- A forget never runs alone: a long one at the limit would stop all other writes.

`QuotaTest` compares an engine that interleaves partitions, frees at random and is restored from snapshots with one that applies entry by entry, and each total with a recount after every entry.
It failed for each of six faults that were put into the code: no write runs alone, either kind of expiry is not subtracted, the bound is reset, forgets run alone, and expired bytes count.

## Counting requests

A map update for each request costs about 160 ns, 0.6% of a request. A fixed sampling rate would show nothing on a quiet node. Each loop therefore counts 256 requests in a second exactly, and halves its rate after
each further 256 samples; the distances are geometric, so periodic traffic cannot hide. Each 10 s have a table of at most 2,048 names, whose lower half is dropped when it is full. Counts by slot are never dropped, because
`rebalance` needs the spread load too. A node reports only its own requests: asking its peers would need a new message, and the command line and the clients contact every node anyway.

## Measurements

A program submitted 400,000 writes of 300 bytes to 50,000 namespaces to one `MemoryEngine`, which two threads applied, on 2 of 32 AMD EPYC vCPUs at a load average of 30 to 50. Five runs of each case, in turn. The noise
exceeds the differences among the first six rows.

| Quotas | µs per write | Median |
|---|---|---|
| None | 2.2, 1.4, 1.7, 1.6, 2.3 | 1.7 |
| One `max_bytes` | 2.0, 2.1, 1.5, 1.4, 1.7 | 1.7 |
| 4,096 | 2.1, 2.6, 1.6, 2.3, 4.0 | 2.3 |
| One distant total | 2.1, 1.9, 2.1, 2.6, 3.6 | 2.1 |
| None; every other write from a tenant with 64 namespaces | 2.3, 1.7, 2.1, 2.2, 1.4 | 2.1 |
| That tenant at its `max_bytes` | 3.0, 1.7, 1.3, 1.6, 1.3 | 1.6 |
| That tenant at its total | 5.5, 7.2, 5.7, 5.2, 5.4 | **5.5** |

The sampler alone took 160, 63 and 12 ns a request at simulated rates of 1,000, 10,000 and 150,000 requests/s: under 0.05% of the main job's 29 µs, and under 0.2% of a core at any of them. The main job was not timed with and without it.

Scanning a million namespaces took 0.27 to 0.31 s. Counting a new total took 0.76 s on one thread, in a noisier run in which a scan took 0.4 to 0.7 s, and 0.19 s with the partitions in parallel.

## What stands in the way

- A tenant's writes at its total still run one at a time, and hold up the later writes of their partitions. See [the order of applying](apply-order.md), which replaced running them alone.
- A new total stops the replica's thread on every node for its count. With many millions of namespaces under one prefix, that can cause an election.
- Neither request rates nor request ids are limited.
