# Moved disks and forks

## Problems

`MovedVolumeTest` and `DivergedNodeTest` show three faults on the processes of release 0.1.0.

1. A witness stays on a host that its node has left. A copy of the disk that started there was `current`, and a `get` of an
   acknowledged memory returned 200 with no memory. It made no difference whether the copy dated from before or after the move.
2. A start without the data volume replaced the witness, so the intact volume was then `stale`. So was a volume that had been
   compacted on another host. With three such nodes, the cluster did not serve within 60 s.
3. After two old disks at once, the node that still held the lost writes kept running beside the cluster.

## Options for the witness (reasoned)

| Option | Verdict |
|---|---|
| The WAL must end at the witnessed batch | Needed, but not enough: a copy from the moment of leaving matches exactly. |
| Delete the witness at a graceful stop | A killed node leaves it, and every restart would need a quorum of four. |
| Let a witness expire | Makes safety depend on a clock. |
| Increment the machine's generation | That comes from the configuration, and a superseded machine exits. An old disk must recover. |
| **A disk generation for each rejoin** | Chosen. It reuses the quorum argument of machine replacement, and adds no round. |

The generation is a counter with 32 random bits below it, because a node with an empty disk does not know its last one. It need
not: the message that commits its `Rejoin` carries every generation under which the node was ever current. If one is higher, the
node takes another, and the entry no longer matches.

A superseded node becomes `unverified`, not `stale`, because the higher generation may belong to a start that never rejoined.
That can also demote a current node once, when the only peer that heard of such a start returns. Numbering generations by the
index of a first `Rejoin`, followed by a second, would avoid it, but the two layers have no common index before the fence. If
such a demotion decides whether a quorum qualifies, the liveness check first lets it take place.

The witness also holds the generation. That recognizes a newer disk after compaction, with no list of ancestors.

"Ends at the witnessed batch" cannot be literal, since a crash between the fsync and the witness leaves one more batch, and
each crashed start another. The rule is that no process wrote two batches after the witnessed one.

## Options for forks (reasoned)

| Option | Verdict |
|---|---|
| Compare positions | Misses the usual case: the nodes that forgot an epoch elect a leader under the same number. |
| Compare state digests | Needs both nodes at one index, which a forked node never reaches. |
| Hash every entry | Costs time for each write, and compaction removes the old hashes. |
| **Hash each leader's start entry** | Chosen: 16 bytes for each election, and nothing for each write. |

Both sides of a fork see the conflict. Letting a leader that accepts writes decide was rejected, because a suspended old leader
would then stop the whole cluster when it resumes. A majority decides.

The diverged node exits. A node that stayed up would need a guard on every endpoint, on compaction and on snapshots. The mark is
a file, not a WAL record, so that an operator who prefers that history can remove it.

## Why two kinds of fork stay unreported (reasoned)

Both need disk faults beyond the tolerated ones. In both, the node adopts the cluster's history, so all nodes agree again.

**Entries whose commit was not recorded.** A node applies an entry, and loses power before its next WAL batch has the commit index.
Its disk equals that of a node which stored the entry and never saw it commit. The second node must truncate that entry
for a new leader, which happens in ordinary elections, so the first cannot refuse. Only an fsync of the commit index before each
reply separates them, and that adds a second fsync to every write. A commit index in the witness would cover a killed
process, but not the power loss that usually comes with two old disks.

**More than 1,024 elections.** A returning node names one hash. Whether it is of the cluster's history is a membership test over
all earlier leaders, so the record must grow with their number. A longer list or a Bloom filter only moves the bound, and every
snapshot offer carries the list. Treating an unknown hash as a conflict would stop every intact node after a long absence.
Keeping the span at which each peer was last seen is bounded, but needs that position to be durable on nodes whose disks
are the ones that were lost.

## Cost

A peer message grows by 33 bytes, and by 8 for each node that has ever rejoined. Applying an entry checks its type once more.
Neither was timed.

## Wrong guesses

- A node could never become less than current while it ran, so nothing refused its waiting recalls. Seeds 9, 521 and 607 of the
  first 1,000 found recalls that a demoted node answered.
- Five older mutations survived, because disk generations discard the same reply in their schedules: three of the confirmation
  round and two of machine generations. Each now removes disk generations too. The older rules stay, since we have not shown
  that they are redundant in every schedule.
