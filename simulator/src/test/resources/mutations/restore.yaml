# Restores, and jumps of the client index and epoch.

- name: restore_without_jump
  rule: The first entry after a restored backup is a jump
  test: scenario.RestoreTest#versionsAndIndexesOfTheLostHistoryAreRefused(io.relaymem.consensus.log.Layer)
  edits:
    - in: consensus.replication.Leader
      from: "appendJumpAfterRestore(); startIndex"
      to: "startIndex"

- name: restore_keeps_raft_enabled
  rule: No fence precedes the jump of a restore
  test: scenario.RestoreTest#noFencePrecedesTheJumpAfterABackupFromTheShadowPhase
  edits:
    - in: consensus.port.SnapshotMetadata
      from: "timestampMs, fence != null, fence"
      to: "timestampMs, raftEnabled, fence"

- name: jump_keeps_epoch
  rule: A jump raises the epoch too
  test: scenario.RestoreTest#secondRestoreOfOneBackupContinuesAboveTheFirst
  edits:
    - in: consensus.numbering.ClientNumbering
      from: "jump.minEpoch() - historyEpoch"
      to: "0"

- name: jump_ignores_clock
  rule: A later restore continues above an earlier one
  test: scenario.RestoreTest#secondRestoreOfOneBackupContinuesAboveTheFirst
  edits:
    - in: consensus.numbering.RestoreJumps
      from: "long elapsedMs = wallClockMs - startMs;"
      to: "long elapsedMs = 0;"

- name: jump_without_random_part
  rule: Two restores at one clock reading share no index
  test: scenario.RestoreTest#restoresAtOneWrongClockReadingShareNoIndex(long)
  edits:
    - in: consensus.numbering.RestoreJumps
      from: "+ random.nextLong(randomTickCount * INDEXES_PER_TICK + 1)"
      to: ""

- name: lost_index_served
  rule: A recall that names a lost index is refused
  test: scenario.RestoreTest#versionsAndIndexesOfTheLostHistoryAreRefused(io.relaymem.consensus.log.Layer)
  edits:
    - in: consensus.read.ReadBarrier
      from: "else if (namesLostIndex(read))"
      to: "else if (false)"

- name: restore_forgets_lost_ranges
  rule: Lost indexes stay lost in a further backup and restore
  test: scenario.RestoreTest#indexStaysLostThroughSnapshotsRestartsTheHandoffAndAnotherRestore
  edits:
    - in: consensus.numbering.ClientNumbering
      from: "newOrigin, offsets, fenceOffsets, lostRanges"
      to: "newOrigin, offsets, fenceOffsets, List.of()"

- name: every_jump_loses_indexes
  rule: Only the jump of a restore loses the indexes that it skips
  test: scenario.IndexJumpTest#writesAroundAJumpCommitOnceAndSkippedIndexesAreServed(io.relaymem.consensus.log.Layer)
  edits:
    - in: consensus.numbering.ClientNumbering
      from: "if (isEndOfBackup(historyIndex - 1))"
      to: "if (true)"

- name: jump_moves_fence
  rule: A jump after the fence does not move it
  test: scenario.IndexJumpTest#writesAroundAJumpCommitOnceAndSkippedIndexesAreServed(io.relaymem.consensus.log.Layer)
  edits:
    - in: consensus.numbering.ClientNumbering
      from: "origin, raised, fenceOffsets, ranges"
      to: "origin, raised, raised, ranges"

- name: fence_ignores_jump
  rule: The fence continues the numbering of an earlier jump
  test: scenario.RestoreTest#indexStaysLostThroughSnapshotsRestartsTheHandoffAndAnotherRestore
  edits:
    - in: consensus.state.AppliedState
      from: "numbering = numbering.withFence();"
      to: ""

- name: jump_supersedes_writes
  rule: A jump's higher epoch supersedes no appended or forwarded write
  test: scenario.IndexJumpTest#writesAroundAJumpCommitOnceAndSkippedIndexesAreServed(io.relaymem.consensus.log.Layer)
  edits:
    - in: consensus.write.WriteRouter
      from: "state.getApplied().getHistoryEpoch()"
      to: "state.getApplied().getClientEpoch()"

- name: lag_counts_skipped_indexes
  rule: Lag is counted in entries, not in client indexes
  test: scenario.IndexJumpTest#followerJustBehindAJumpKeepsServingAndReportsItsLagInEntries
  edits:
    - in: consensus.state.PeerTable
      from: "report.historyIndex() - state.getApplied().getHistoryIndex()"
      to: "report.appliedIndex() - state.getApplied().getClientIndex()"

- name: leader_named_before_jump
  rule: No view names a leader under an epoch of the lost history
  test: scenario.RestoreTest#secondRestoreOfOneBackupContinuesAboveTheFirst
  edits:
    - in: consensus.status.ViewPublisher
      from: "(state.getOrigins().isUnconfirmed() || peers.hasLaterJump(leaderId))"
      to: "false"

- name: origin_unchecked
  rule: Nodes that were initialized from different states exchange no message
  test: scenario.RestoreTest#nodesOfAnotherOriginNeitherJoinNorServe(boolean)
  edits:
    - in: consensus.state.PeerOrigins
      from: "if (!origin.conflictsWith(getOwnOrigin()))"
      to: "if (true)"

- name: unconfirmed_state_served
  rule: A node serves no min_index recall until a quorum of its origin has committed
  test: scenario.RestoreTest#restoredQuorumServesNoMinIndexBeforeItsFirstCommit
  edits:
    - in: consensus.read.ReadBarrier
      from: "else if (state.getOrigins().isUnconfirmed())"
      to: "else if (false)"

- name: empty_disk_has_origin
  rule: A node that lost its disk takes its origin from the cluster
  test: scenario.RestoreTest#emptyDiskThatIsDeclaredCurrentJoinsTheRestoredHistory
  edits:
    - in: consensus.state.PeerOrigins
      from: "return startedStale &&"
      to: "return false &&"

- name: index_above_a_lagging_node_is_lost
  rule: A min_index above a restored history is lost only after a barrier
  test: scenario.RestoreTest#nodeThatLagsBehindAJumpDoesNotReportItsIndexAsLost
  edits:
    - in: consensus.read.ReadBarrier
      from: "rounds.addRead(new UnassignedIndexRead(read, applied));"
      to: "read.refuse(Refusal.INDEX_LOST);"
