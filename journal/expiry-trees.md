# One B+ tree for a namespace's expiry times

**Problem.** A write with a TTL cost 2.7 times the CPU of a plain one to apply. In `ApplyBenchmark` with TTLs on half of the remembers, 1da26b19 took 9.7 against 3.8 µs.

A record with a TTL was in three structures, none of them prefetched:

- a treap of [totals](expiry.md) by time, about 12 levels deep;
- its namespace's binary heap, whose comparisons read two lines of each record;
- through its namespace, a heap of namespaces and a `TreeSet` of slots.

Freeing an expired record then repeated all the misses of a forget, one after another.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Prefetch the existing structures | Their depth would need about 25 stages. |
| Buckets of one second, sorted when they become due | A million memories in one second must be visited to split the bucket by milliseconds. |
| Sorted pages under one directory, as in the version index | Removing the first page moves the directory: 1 MB for a million records, after every 22 of them. |
| No tree for a small namespace, only its slot's | Each removal of its first or last record would read all of its records. |
| **A B+ tree for each namespace; small ones repeat their totals in the slot's tree** | Chosen. It keeps the bounds of [expiry.md](expiry.md). |

## Design

- A leaf's entry has the time, the record's address and checksum, and its totals, in 34 bytes. A branch's entry has its subtree's sum. 500 records take two levels.
- A reference holds the node's address and size, so one stage prefetches exactly its lines. A node's allocation follows its size, so nodes never merge.
- **Expiring removes nothing from a tree.** It advances the group's next expiry, and takes the difference of two prefix sums. The entries before that time are the list of
  what to free, so the heaps are gone, and with them the heap position in each record.
- In a slot's tree, the item is the namespace. So a batch and the namespace's own expiry share one entry, and moving a record does not change that tree.
- A binary tree of minimums orders a partition's 1,024 slots. The leader descends it for the due slots, where it used to read all 16,384 times.
- Expired records are freed 16 at a time, with their own prefetch. A write frees nothing until 16 have expired in its partition.
- An idle apply thread is woken for garbage at most every 20 ms, because under load something expires in every millisecond. That was not measured by itself.
- An expiry entry of 0.1.0 needs the 400 earliest records of all partitions. The heap of namespaces existed for that order; a bounded selection now finds them.

## Results

µs for each write, including expiry entries and freeing, on a busy machine with 32 AMD EPYC vCPUs. The builds of a row ran at the same time. The first and the last printed equal digests.

| Workload | 1da26b19 | Runs only | Runs and trees |
|---|---|---|---|
| No TTL | 3.24 | 2.49 | 2.32 |
| Every remember has a TTL of 1 to 2 s | 10.3 | 9.3 (expiry entries every 100 ms instead of 2) | 3.66 |
| Half have a TTL of 1 to 5 s; a busier minute | 10.2 | | 6.25 |
| The same in 37,500 namespaces of 8 | 9.0 | | 5.73 |

In the third row, maintaining the trees is about 6% of the time, expiring 5%, and freeing 6%. The tree and the batched freeing were not measured apart.

## What went wrong

Records of one millisecond were first ordered by their address. That decided the order of freeing, and so the bytes of a delta's deletions, and `DeterminismTest` failed now and then. Results and
digests were never affected. The checksum, or the hash of a namespace's name, now precedes the address in the key. The figures here are from before that change.

## What remains

With a TTL on every remember, a write costs 1.6 times a plain one. That includes a deletion for most records, which a plain workload counts as a write of its own. With TTLs of 1 to 60 s on
half of them, it costs 1.45 times as much (4.00 against 2.75 µs, on one vCPU at the same time). A change still loads about 20 lines of a root and 11 of a leaf.

## Namespaces that come and go

With a million namespaces of one memory, all with a TTL, the trees alone gained little: 14.0 against 15.1 µs. Almost half of the time was in the listing's treap, which a write descends when it creates
or drops a namespace, or moves its last expiry time. The runs now prefetch that path level by level, which took 10.6 to 8.3 µs.

- The first version did so for every write to a namespace that can expire, and made 37,500 namespaces of 8 slower: 4.18 against 3.96 µs. With an exact condition, they take 3.69 against 3.78.
- Rounding the treap's times up would skip most updates, but a listing could then not prune a million namespaces that expired in the same instant.
- Freeing an expired namespace does not prefetch that path yet, and a namespace's first TTL does not prefetch its slot's tree.
