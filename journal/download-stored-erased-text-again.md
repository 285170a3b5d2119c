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

**Remaining then.** `compact --local` and a periodic compaction append no entry. A peer whose full snapshot failed continues with increments.

## Local and periodic compactions

They append no entry, so the text still returned. The second option above is now built, because it needs less than was feared: one index for each node.

**Design.** A node's *erased index* is the position of its last compaction's snapshot. It is both what the node has promised and what its own snapshot
can guarantee to others. Every message carries it, so a leader knows it from the very reply that asks for a snapshot. If the leader's own is lower, it runs an ordinary
compaction first. A first draft put the index into the periodic report, which can arrive after that reply; a second needed a request and a reply of its own.

| Option | Verdict |
|---|---|
| Each periodic compaction appends the entry | Five times the full snapshots, and it misses a node that compacts while it is cut off. Not built. |
| Always write a full snapshot for a node that has state | No stored index, but every download waits. With the index, about half do, and an empty disk never does. Not built. |
| Always wait for the source | A quorum that needs the download would be down for a rewrite longer, and a source with a full disk would never supply it. |

So the download does not wait in those two cases, nor for release 1da26b19. The receiver then lowers its index and compacts at once. The entry of a requested
compaction stays, because it also covers those cases.

**Tests.** `CompactionTest.downloadAfterALocalCompactionDoesNotStoreErasedTextAgain` is no longer expected to fail. Three more cover a restart and the quorum, each with a mutation.

**Remaining.** The lowered index is not stored, so a crash before that compaction leaves the text until the node's next turn. The delay of a large node's recovery was not measured.
