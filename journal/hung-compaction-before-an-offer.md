# A leader whose disk hung in the compaction before a snapshot offer

**How it showed.** Seed 15941 failed the liveness check on 45447ed5, and with the same final state on 11c360d9. It was the only
failure of seeds 10,001 to 20,000. A healthy follower refused recalls with `REPLICA_BEHIND` for 8.4 s, until the check ended.
No data was lost, and no answer was wrong.

**Cause.** Of seven nodes, the leader and one follower had hung disks, and a third could not receive. Node 4 was at index 83, below
the leader's log base of 89, and had compacted later than the leader. So the leader had to compact before it offered a snapshot,
and the first step, the switch to clean WAL segments, never finished. Nothing detected that:

| Detector of a hung disk | Why it did not apply |
|---|---|
| An outstanding fsync | The cluster had no writes. |
| An outstanding snapshot read | No offer had been sent. |
| The periodic fsync while a snapshot is written or loaded | The compaction had not reached its snapshot. |

Any write would have ended the wait. This is the kind of failure that the first entries of
[simulator-bugs.md](simulator-bugs.md) describe; the compaction before an offer added a disk operation that their fixes did not cover.

**Fix.** The periodic fsync also runs while a required compaction switches segments or deletes files. The second case includes
a quarantine check, or the end of an earlier compaction, behind which the required one waits. No message or format changes.

The seed's trace is the same until that fsync, 0.3 s after the faults end, so the seed does not pass by a changed schedule. The leader
steps down after 2.1 s, and node 4 serves a recall after 4.0 s.
`CompactionTest#leaderWhoseDiskHangsInTheCompactionBeforeAnOfferIsReplaced` catches the mutation `hung_compaction_ignored`. It
hangs the switch of segments; no scenario hangs the deletion.

**Rejected, by reasoning.**

- A timeout after which the leader offers its old snapshot. A healthy rewrite of a large state takes minutes, so the download
  would return erased text.
- The periodic fsync during every compaction. A compaction can wait without limit for its log to be applied, and would append a
  WAL record at each election timeout meanwhile. A compaction that delays no offer also needs no detection.

**Finding the seed took a second run**, because `simulate` named failing seeds only in its final report. It now also prints each
one to standard error when it fails.
