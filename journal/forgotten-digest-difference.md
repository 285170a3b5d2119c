# `migrate check` forgot a difference, or passed without evidence

The first was found by a model that tested disk faults, the second by one that read the code; the third was a documented limit.

| Symptom | Cause | Fix |
|---|---|---|
| After the handoff, node 3 was quarantined and stopped. Once the others had restarted, the check exited with 0. | Only the Raft log before the fence recorded verdicts. | From the handoff on, each node keeps them in its hard state, and sends them before each report. A check answers after that fsync. |
| A check, backup or compaction passed with the digests of a minority. | Reports that were 2 s late counted as `unverified`, however many. | The check waits for a majority, and otherwise fails with `NO_QUORUM` after 15 s. |
| A differing node served until an operator ran a check. | Nothing else compared digests. | The leader starts a check a minute after the last, if the history has grown. |

Recording later verdicts in the log was rejected, because snapshots would then need them too. The periodic check starts only while
the leader's state machine is idle, because a check blocks all later entries until the earlier ones are applied.

**Not fixed.** A differing node still serves until the next check. The digest is maintained as entries are applied, so it does not
show memory that is damaged afterwards. A difference is lost if every node that knew it loses its disk.

**Tests.** `DigestVerdictTest`, and the mutations in `digests.yaml`.

**Cost.** One entry a minute in a cluster that takes writes. A node that has known a difference after the handoff writes a WAL record of a new
type, which c1a6d1b cannot read.
