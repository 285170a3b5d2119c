# Linearizable recalls returned expired memories

**Found by** a model that tested the engine, one that tested the operator's commands, and an earlier review of the promises.

| How it showed | Cause |
|---|---|
| 9 s late, during another user's forget by filter | One pending expiry task hid all due slots of its partition, and waited behind the forget. |
| 3.5 s late, with a digest check behind such a forget | Nothing is applied while that entry waits. A leader's first entry, a wall offset and a nearly full state do the same. |
| 34 s late, just after a restore or a restart | Recalls were served from the leader's first entry on, and the expiry followed it. |
| Without a leader | Nobody proposes an expiry. |

All four share one cause: a recall never compared an expiry time with a clock.

**Fix.** Under the lock in which it reads a namespace, the engine refuses a linearizable recall if a memory has been due for 750 ms.
That covers probed recalls, which bypass the replica. `SlotReads` lets the others wait for the expiry from 650 ms on. A clock only
delays a recall and hides no memory, so each result is still the state at its index.

A due slot is now proposed even if another slot of its partition has a pending expiry. Its task overtakes the entries that wait for a
long forget, if none of them is of its slot. Expiries can thus run out of order, so a listing undoes them slot by slot.

A check by hash slot needs no lock, but was rejected on paper: without a leader, one session's TTL would block all namespaces of its slot.
My first scenario of the restore passed on the old code, because a follower learned of both commits at once. It now delays the reports
that the leader needs for its proposal.

**A wrong suspicion.** The fix was undone once, because three cases of `PartitionTest` failed with it on a busy machine. That repeated at a load
average of 70 on 8 cores. Only the 2 s bound on replies was violated. Of about 1,160 late replies, over 95% were to requests of the first 6 s,
while the nodes compiled their code, and 4 were `REPLICA_BEHIND`. The rest were mostly `OVERLOADED` and `NO_QUORUM`.

The wait also masked the mutation `recall_ignores_pending_expiry`, whose scenario recalls 750 ms after the expiry time. A second scenario recalls after 250 ms.

**Test.** `OverdueExpiryTest`, in which a forget takes seconds of simulated time. Nine of its 12 cases fail on c1a6d1b.

**Cost.** Without a committing leader, a namespace with an overdue memory has no linearizable recalls. A recall of a namespace with a TTL
reads a clock. The dispatcher's indexes by slot take 256 KiB instead of 16. Speed was not measured.

**What remains.** If an entry that needs all partitions follows a long forget, expiry waits as all writes do. The affected recalls then
wait or fail, but are not wrong.
