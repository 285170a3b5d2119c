# A peer's snapshot stored erased text again

Found by a model that tested compaction; it was a documented limit.

**Symptom.** A node compacted, fell behind and downloaded a snapshot, which put the forgotten text back into its files. That could
also happen between the nodes' turns of one `compact`, which then exited with 0.

**Cause.** An incremental snapshot keeps earlier parts, with the memories that were removed since, until its own node compacts.

**Fix.** A requested compaction already begins with a digest check, which is a log entry. That entry now has a payload, and each node that
applies it writes its next snapshot in full. A node downloads only snapshots beyond its applied entries, so all that it can get are that
full one or its successors. Nothing is stored: a restart either replays the entry or loads such a snapshot.

| Option | Verdict |
|---|---|
| Compact after each download | The text is on disk meanwhile, and each recovery writes the state twice. Not built. |
| The source compacts when a receiver asks | Needs a stored index on both sides, and delays the recovery by a rewrite. Not built. |
| Repeat a failed full snapshot until it succeeds | A disk with space only for increments could no longer free its log, and writes would stop. Not built. |

**Test.** `CompactionTest.downloadFromAnUncompactedPeerDoesNotStoreErasedTextAgain`, and its mutation in `compaction.yaml`.

**Cost.** Each node's `compact` makes one later snapshot of every other node full, if they take one. Under heavy writes, several disks
are then busy at once. Earlier releases ignore the payload.

**Remaining.** `compact --local` and a periodic compaction append no entry. A peer whose full snapshot failed continues with increments.
