# A diverged node answered recalls with `min_index`

**Found by** a model that compared the documented limits with the promises. Another checked the argument that no fix exists.

**How it showed.** After `declare-current` had forked the history, the node with the lost writes reached two of the other four. It logged
`HISTORY_CONFLICT`, but kept running, and answered `min_index` from its own history.

**Cause.** Only a contradicting majority stops a node, and such a recall asks no peer.

**Partial fix.** A node that any peer contradicts refuses `min_index` with `NO_QUORUM` while it has no quorum. The side with the quorum is not affected.

**Second partial fix.** A process without a quorum also refuses until, after its replay, messages of a majority have not contradicted it. That covers
a node that was stopped during the fork. It had first been rejected on paper, because it takes away the way to read a lone surviving disk;
`declare-current`, which changes nothing on a `current` disk, now ends the refusal (`DivergedNodeTest`, on real processes).

**Not fixed.** An isolated node that kept running has seen nothing that separates a fork from a partition, in which it must answer. An index jump
after each override would make it refuse the new history's indexes. That was rejected on paper: a leader would have to know which overrides
earlier jumps cover, which needs a new field in snapshots, and a fork without an override would get no jump.

[The arguments](moved-disks-and-forks.md#why-two-kinds-of-fork-stay-unreported-reasoned) for the two unreported forks hold too. In the first,
the disk equals one that must be truncated in an ordinary election. The second needs a record that grows with the number of elections.

**Tests.** `ForkTest.contradictedNodeWithoutAQuorumRefusesMinIndex` and `restartedDivergedNodeRefusesMinIndex`. `isolatedDivergedNodeRefusesMinIndex`,
`forkOfAnEntryWithoutARecordedCommitIsReported` and `forkBeforeTheLeaderHistoryIsReported` are expected to fail.

**Cost.** After a fork, an intact node that has met the diverged one also refuses `min_index` in a minority partition, until either of them starts again.
A node that restarts inside a minority partition refuses it until the partition heals.

## An empty disk confirmed the diverged node

Found by a model that tested the second fix on three processes: beside one peer with an empty disk, the restarted node returned the lost history.

**Cause.** Every message that did not contradict counted as a comparison. An empty disk contradicts nothing, and a peer that has applied more compares only
what it receives, so a one-way partition had the same effect. Also, a node that had met the other history answered again once those peers restarted with empty disks.

**Fix.** Only a report of a `current` peer that receives this node's reports counts, and a conflict discards all earlier confirmations.

**Tests.** `ForkTest.peersWithEmptyDisksDoNotConfirmARestartedDivergedNode`, `peersWithEmptyDisksDoNotConfirmAContradictedNode` and
`peersThatReceiveNothingDoNotConfirmARestartedDivergedNode`, each with a mutation.

**Cost.** A restarted node whose peers are not `current` refuses `min_index` until they are, or until it is declared current.

The refusal masked the mutation `unconfirmed_state_served`, whose scenario has no quorum. It now names
`RestoreTest.restoredQuorumServesNoMinIndexBeforeItsFirstCommit`; the former test is unchanged.

## Reports during the replay confirmed the diverged node

Predicted by the model that made the fix above, and shown in the simulator: the links from the restarted node failed before the end of its replay.

**Cause.** A peer's report counted if that peer had received any recent report. One from the replay names only the common entries, and a peer
that is itself replaying cannot compare.

**Fix.** A report carries the receiver's index that its sender last compared without an apply backlog. It counts only if that index has reached the
end of the receiver's replay.

**Test.** `ForkTest.peersThatReceiveReportsOnlyDuringTheReplayDoNotConfirmADivergedNode`, with a mutation. The replay of a peer has no scenario.
The new condition also covers the scenario of the mutation `one_way_link_confirms_history`, which therefore removes both.

**Cost.** A report grows by 8 bytes. A restarted node needs up to two report intervals (450 ms) instead of one before it can answer `min_index` without a quorum.

## Reports about the node's earlier process

A model that reviewed the changed tests found that the mutation of `hearsReceiver` had been widened to pass, and wrote a scenario that catches the original.
Without that scenario's wait of 3 s, a restarted diverged node served `min_index` on unchanged code. This was shown only in the simulator.

**Cause.** For 0.9 s, the peers' `hearsReceiver` and `comparedIndex` still described the node's earlier process.

**Fix.** A report confirms only if its echo names the receiver's incarnation. A peer with an apply backlog also discards the index of an earlier incarnation; that line has no test.

**Test.** `ForkTest.recentComparisonsWithAnEarlierProcessDoNotConfirmADivergedNode`. The fix masked the original mutation again, so
`comparisonsFromBeforeTheForkDoNotConfirmADivergedNodeAfterAConflict` now catches it. No cost is known.
