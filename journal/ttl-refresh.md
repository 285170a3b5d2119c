# A TTL refresh that keeps the version

**Problem.** A LangGraph read restarts its item's TTL. As an `update`, that gave the memory a new version. Every reader therefore failed the `if_version` of a concurrent
writer, and of other readers, whose batch then fell back to one write for each item. The store also kept the put's version in a tag, to break ties in its order.

| Option | Verdict |
|---|---|
| Change the expiry time in place | Reasoned, [twice](prefix-recalls.md#a-ttl-refresh-in-place-was-not-built). Pins, deltas, slot copies, keyword segments and postings all find changes by the record's version, so each would need a log of refreshes. |
| A table of expiry times beside the records | Reasoned: a second structure to pin, snapshot and move, and one more cache miss in each recall. |
| **Rewrite the record at its index, and keep the version that clients see in the record** | Built in c0fe9e1c. To the engine it is an update without fields, so none of those mechanisms changed, and neither did barriers, probes or request ids. |

Replies, `if_version` and the ties of a prefix list read `MemoryRecord.getContentVersion`; everything else keeps `getVersion`.

**Format.** The record's flags have no free bit. A refreshed record always has an expiry time and a version history, whose length byte is at most 96. Its high bit now
announces 8 more bytes with the difference of the two versions. Other records are unchanged, and only those with both an expiry time and a history read that byte. The reply checksum covers the difference.

**Costs.** A refresh copies the whole record, and indexes its vector and text again. It moves the memory to the front of `list`, which is ordered by the last write,
so a list's versions no longer always descend. `export` sorts by version, so an import loses that position. The order by `updated_at_ms` does not change.

**It made no read faster.** A get that refreshes took 3.72 ms with the new operation and 2.98 in a second run, against 2.38 and 2.05 for `PostgresStore`: 1.5 to 1.6 times, as before. It is still a read followed by a replicated write,
because the TTL is in the item. Sending both at once would make every read of an item without a TTL a write.

**Tests.** `ModelTest`, `PagingModelTest` and `SlotCopyTest` have seeds in which half of the small writes' operations are refreshes, through recalls, deltas, restores and copies. The simulator and `chaos` send none.
