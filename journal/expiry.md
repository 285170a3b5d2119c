# Expiry: logical first, freeing afterwards

## The problem

In f513f7e an `Expire` entry deleted 400 memories, and the leader appended the next one after applying the last. A write
ignored expiry times. Two wrong answers followed, both reproduced on three real processes:

- A memory expired with 50,000 others while the cluster was down. The first update after the start revived it.
- Another user's memory, due 50 ms after 300,000 others, was still returned 4.2 s later.

Deleting is what takes the time, so an entry must not delete. Hiding a record from a scan is one comparison. The hard part
is the sums: a count, forget-all's count, the logical bytes behind `MEMORY_FULL`, the number of namespaces and the digest
must all change at the entry, without visiting what expires.

## Options

Only the last was built. The numbers of the others are estimates.

| Option | Why not |
|---|---|
| Larger entries | The same total work. The replica's thread would stall for seconds. |
| Hide records, and keep deleting 400 for each entry | Deterministic, but a full cluster refuses writes until the deletion ends, and a count has to scan. |
| A tree of sums for each namespace | An entry visits every due namespace: 0.3 to 1 s for a million, and in one step if a hash tag puts them in one slot. |
| A tree of sums for each slot | Forget-all has to take each of its records out of the tree, and a write cannot expire its namespace alone. |
| Both trees for every record | Twice the memory and twice the cost of a write. |
| **The slot's tree up to 128 expiring records, the namespace's own tree above** | Chosen. An operation visits at most 128 records, and an entry one tree for each 64. |

## Decisions

- **A write expires its namespace, not its slot.** Otherwise it would change other namespaces, and read barriers would
  have to treat all namespaces with one hash tag as one.
- **The slot is in the top 14 bits of the namespace hash.** The barrier then needs no new message field. Keys in a
  released WAL have other bits there, so the fingerprint uses only the low 32 bits. With `Long.hashCode`, a recall
  directly after the upgrade could have missed an unapplied write.
- **Slot times are not stored or digested.** A loaded snapshot has no expired record, and a new record always expires
  after every applied timestamp. The digest keeps its formula, and a slot move needs to copy only live records.
- **Slot times are immutable pages.** A snapshot pins namespaces lazily, so it needs the times of its own index.
- **A delta includes expired records,** followed by the time. The first design omitted them, which revives the permanent
  version that such a record had replaced.
- **Snapshots load in parallel by slot,** no longer by name, so that no trees have to be merged. Namespaces with one hash
  tag now load on one thread.

## Results

Three nodes on one 8-vCPU AMD EPYC virtual machine, with 40-byte texts. Other processes kept the load average between 7
and 31, so these show orders of magnitude. Each value is one run: the seconds after which a follower no longer returns
another user's memory that was due 50 ms after the rest.

| Expiring at once | f513f7e | Now | Freed after, s |
|---|---|---|---|
| 300,000 in one namespace | 4.2, 4.3 | 0.04, 0.16 | 4, 9 |
| 1,000,000 in one namespace | 13.2 | 0.02, 0.05 | 11, 23 |
| 1,000,000 namespaces | 22.5 | 0.20, 0.13 | 27, about 60 |
| 1,000,000 namespaces in one slot | not run | 0.07 | about 60 |

One more run of the second row is omitted, because its loading ended 7 s after the expiry time. The status showed the final
count within 0.27 s in the others, and the digests were equal.

Freeing gets 0.3 ms of each 0.8 ms, so it takes longer than the old deletion. The p99 of a get in another namespace was 6
to 32 ms meanwhile, and 5 to 9 ms on f513f7e after its deletion. The load varied too much to attribute that difference.

A million namespaces of one expiring memory take 674 MB instead of 587 MB, request ids included. 300,000 memories that
arrived in 300 batches take 44.0 MB in both versions, because a tree has one node for each distinct millisecond.

## What went wrong

- The listing of namespaces first tested each expired namespace, and took 1.1 s for a million. The treap's nodes now store
  the latest expiry of their subtree: 5 and 14 ms.
- That pruning hid the mutation of the per-namespace check, because the test's only expired namespace was a whole subtree.
- The snapshot loader's `switch` ignored the new frame. `ModelTest` failed on the digest at once.
- Forget by filter skipped `dropIfEmpty`, reasonably, as the namespace was not empty. That call also schedules the
  namespace's own expiry, so it is now named `finishChanges`. Reading the code found this.
- A write freed twice its size without any other limit. For 4 MB that is 65,000 small records under the locks. It now
  frees at most 1,024.

## What remains

A list or search skips expired records one by one until they are freed: 0.19 and 0.29 s for a million, on a worker thread.
At that rate, some 7 to 10 million in one namespace would make its lists miss the 2 s deadline for a while. A latest expiry
time in each page of the version index would fix that for lists.

## A given time that has passed

A `remember` with a past `expires_at_ms` was stored until the entry's timestamp plus 1 ms, because the store takes no expired
record. On three processes, an update with a TTL revived it, both from the same batch and from the next pipelined command. The
engine's reference model had copied that rule, so `ModelTest` agreed. The transaction now stages such a memory as absent: it
replaces a stored one, counts 1, and needs no `Expire` entry.

## Lists after a mass expiry

A list visited each expired memory until it was freed. A tree of latest expiry times in the version index was not built at first: the error was retryable and ended with
the freeing, whereas a mistake in that tree would omit live memories. One such time for each page [later proved enough](postings.md#expired-memories-in-lists).
