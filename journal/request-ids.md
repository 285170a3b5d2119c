# Request ids without a time limit

**Problem.** Release f513f7e forgot a request id when it evicted its result, and kept only one watermark: the latest time in
an evicted UUIDv7. Both faults were reproduced on three real nodes, with real waits, and the same scripts ran on the new table.

| Steps | f513f7e | New table |
|---|---|---|
| Remember with `r1`, forget, forget-all, remember another memory; 376,000 writes; retry after 10 minutes | The forgotten memory returned, and the newer one was deleted | Both retries expired; the state was unchanged |
| `max-memory` 1m; nodes and client a day ahead for 11 minutes and 3,100 writes; 200 new ids each after the correction, a restart and a restore | 600 refused | 600 applied |
| Then step the clocks into that period; 200 new ids and 200 retries | 400 refused | The new ids applied; the retries expired |

The next design moves slots between clusters and applies partitions on several threads. So every record must yield its slot, and
no eviction may depend on another partition. The options below were compared by calculation, not built. The time of applying a
write was not measured; it gains a CRC16 of the namespace, a 12-byte copy and three eviction checks, and no further hash table
probe for a UUIDv7 at the default `max-memory`.

## The result entry

It needs a slot (14 bits), 53-bit indexes and epochs, and both a count and a hash for a forget-all with a filter.

| Option | Bytes | Verdict |
|---|---|---|
| Add the fields | 48 | 144 MB more at 18 million ids |
| A side table of epochs by index | 40 | Indexes of a moved slot belong to another cluster |
| The slot inside the key, the id's time in seconds, and a count of variable width that shares its bits with the hash | 40 | Chosen. The hash has 46 bits for one change instead of 51. |

## Eviction

A FIFO for each of 16,384 slots needs as many pages, or links in each entry. There are 16 partitions instead, by the remainder of
the slot, because one cluster of a fleet owns a contiguous range. The price: one busy namespace keeps results beyond the 10
minutes for a 16th of the earlier time. If only a partition's own writes evicted from it, an idle one could hold all of
`max-memory` in expired fingerprints, so each write also visits the partition that its index selects. The cap of 100 million
results stays global, like `max-memory`: a 16th of it would refuse one namespace at 10,400 writes/s.

Entries of the release have no slot. Never evicting them would cost every write a second probe for ever, so they shrink by one for
each new write, into slotless fingerprints and intervals. Ids that the release had already evicted cannot be recovered.

## Ids without a time

| Option | Bytes for each id | Verdict |
|---|---|---|
| Keep the result | 56 | Too large |
| A hash set of 8-byte values | 10 to 20 | No order for a finite retention or for incremental snapshots |
| Sorted runs | 8 | Several probes for each write, and long merges on the writer thread |
| An 8-byte log with the existing hash index | 18 to 28, and 8 on disk | Chosen. The index is not in the format, so a denser one can follow. |

The 8 bytes count from the write on. Counted at eviction, they would exceed `max-memory` with no write to refuse.

## UUIDv7 ids

An interval refuses new ids of its time too. Three first ideas were wrong:

- *Close the shortest gap when a slot has too many intervals.* With weekly writes and clocks a day ahead, the shortest gap is the
  one that holds the true time. The gap's length is now divided by its age.
- *Intervals are enough.* When real time reaches a period of wrong clocks, new ids fall into its intervals. Only an exact record
  can tell them from retries, so an id is deferred while its time is not past.
- *The cluster knows when a time is not past.* It does after a correction, and for an hour after a step. If the machines booted
  with wrong clocks, it cannot. Each partition therefore keeps its last 16,384 ids exact. Beyond that, the choice is between a
  refusal and a second application, and the table refuses.

Giving future ids a permanent fingerprint was rejected: ten minutes at 30,000 writes/s would take 144 MB of `max-memory` for good.

A watermark of the release that lies in the future exempts ids within 5 minutes of the present. An id that the release evicted in
such a period can apply again if it is retried in just those minutes. The alternative is to refuse every write until then.

## What failed

The first version freed the pages that a snapshot had pinned in one of the 51 logs for each entry, selected by its index. The leak
test found 100 KB still allocated. A cursor now drains the logs in order after each snapshot.

The simulator could not have found either fault: its clients sent only correct UUIDv7 ids, and its model accepted any refusal of a new id.
