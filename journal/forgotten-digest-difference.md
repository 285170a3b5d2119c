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

## Samples bring the check forward

After the review below, a model tried to close the window of up to a minute. It is now shorter, but not closed.

**Built.** Each node keeps its digests at the recent indexes at which its engine was idle, and puts the latest into its peer reports, every 225 ms. A sample that
contradicts the leader's makes the periodic check due. Only the check gives a verdict, so a false mismatch costs one entry, and equal samples cost none.

**Tests.** `DigestVerdictTest.nodeThatAppliesAWriteDifferentlyIsQuarantinedWithinASecond`, for a leader and a follower, its mutation, and `equalSamplesStartNoCheck`.
`QuarantineTest.downloadFromTheDifferingNodeEnds` let a differing leader commit 60 writes, which it no longer can. Its difference now begins just before its check; the assertions are the same.

**Cost.** 16 bytes in each peer report, and one digest, in constant time, for each poll that finds a new index and an idle engine. Not measured.

**Remaining.** A recall that precedes the verdict is served, so `differingNodeServesNoRecall` is still an expected failure. A load under which the leader and
the node are never idle at one index gives no comparable sample.

**Designed, not built.** The replies of the read barrier could carry the samples, which would pass that test without a log entry. But a recall could be compared
only while two engines are idle at one index, so under writes it would either be served unchecked, as now, or wait until applying stops. With three nodes and one of them down,
a mismatch would also refuse the intact node's recalls. A complete fix needs digests for each namespace at the index of its last change, in barriers and probes alike.

## Why no fix covers every fault

This is an argument. It does not show that a wrong apply, the known issue, has no fix.

**Claim.** No implementation has both properties:

1. An intact node without contact to any peer answers a recall whose `min_index` it has applied (P6).
2. A node whose state differs from the majority's at its applied index answers no recall from that state.

**Proof.** In run X, all nodes are intact. A write stores "10 mg" at index i, node E applies it and is cut off, and a client recalls it from E with
`min_index` i. By 1, E answers. In run Y, the client writes "90 mg" instead, but a fault in E's memory changes the entry to "10 mg" after its checksum was
verified, and E derives everything else that it stores from the changed entry. The messages that E has received since are withheld by the same cut. If the fault
also covers E's copy of the checksum, E's memory and disk equal those of X, and so do its later inputs. E therefore answers "10 mg", against 2. If every
apply waited for a comparison with the peers, the same fault after the last comparison gives the same two runs.

**What it leaves open**, according to a model that [reviewed it](review-of-changed-tests.md#a-third-review):

- The fault must change the entry and its checksum before the WAL stores them, or all copies afterwards. A wrong computation in the apply step does
  neither: the WAL still has "90 mg", so X and Y differ, and comparing each apply with the peers before serving it would find the difference.
- Property 1 is this project's promise. The requirements allow a refusal.
- `differingNodeServesNoRecall` sends a linearizable recall to a connected node, to which the proof does not apply. The second measure below would fix
  that case. It was rejected on paper for its cost, and not attempted.

| Partial measure | What remains |
|---|---|
| Check more often | The window shrinks but stays. Each check drains all 16 partitions, and blocks later entries meanwhile. |
| Compare digests before each linearizable recall | It would pass the test, whose recall has no `min_index`. But a digest exists only on an idle engine and must be compared at one index, so each recall becomes a log entry that stops all applying. `min_index` recalls stay as they are. |
| Let a majority compute each reply | Every recall costs three executions at one index, and the node that relays the reply can still change it. Only the client could vote, which Redis clients do not. |
| A checksum in each record, verified by each recall ([built](damaged-record-in-ram.md)) | It finds a bit that flips in a stored record, which digests miss. It does not find a wrong apply, or damage to an index that hides a record. ECC memory covers such flips in all structures. |

## Samples under load

Samples needed two engines that were idle at one index, and the leader started the check only while it was idle itself. Under load, neither happens.

| Option | Verdict |
|---|---|
| A check every second | It drains all partitions on all nodes, and a long forget by filter then blocks every slot. Not built. |
| Drain at agreed indexes, and give up after a few milliseconds | No entry, but the heaviest load would again give no sample, and a longer wait blocks like a check. Not built. |
| Each partition records its digest at the sweep | Invalid whenever the sweep overtakes a long task. Not built. |
| Each task records how it changed its partition's digest | **Built.** The digest of the memories is a sum, so adding the changes in log order gives it at every index, in whatever order the tasks ran. |

The engine keeps the value where the timestamps pass a multiple of 250 ms, and reports carry it with a negated index, which release 1da26b19 matches with none of its own. After a
mismatch, the leader starts the check without waiting to be idle.

**Tests.** `ApplyThreadsTest.differingNodeIsQuarantinedAlthoughNoTwoEnginesAreIdleAtOneIndex` requires the quarantine within 1 s of simulated time, for the leader and a follower. The invariant
`EqualDigestSamples` requires equal samples in every run without an injected difference, which checks the sums against all interleavings that the seeds reach.

**On real nodes.** Five processes in `raft` ran `bench --workload steady --rate 100000` (10,700 writes/s) on 12 of 32 AMD EPYC vCPUs. A substituted class made one node drop one write, and a client asked that node for the
memory every 10 ms. The time from the write's acknowledgement to the first refusal, in eight trials:

| Differing node | Seconds |
|---|---|
| A follower | 0.19, 0.20, 0.23, 0.27 |
| The leader | 0.32, 0.22, 0.05, 0.12 |

That is the 250 ms of the samples plus a check. Trials were several seconds apart, so the 0.9 s between two checks delayed none. Until the refusal, the node answered without the memory.

**Cost.** Two additions for each task, and 16 reads when an idle engine gets work. Not measured apart.

**Remaining.** These samples omit request ids and settings, which the check of each minute still covers, and nodes of release 1da26b19 send none. Recalls before the verdict are served.
