# Each entry removes one rule from a copy of the production code. MutationTest requires the named test to fail.

- name: no_seal
  rule: A sealed node refuses legacy grants and appends
  test: scenario.FrozenLeaseHolderTest#onlyTheSealStopsAHolderWhoseClockWasFrozen
  edits:
    - in: consensus.state.ReplicaState
      from: "return layer == Layer.LEGACY && hardState.sealed();"
      to: "return false;"

- name: seal_two_nodes
  rule: The fence needs a quorum of seals
  test: scenario.SealTest#twoSealsDoNotPermitAFence
  edits:
    - in: consensus.election.QuorumRound
      from: "if (quorum.isReached()) { enterStage"
      to: "if (quorum.isReached() || (kind == RoundKind.SEAL && replies.size() == 2)) { enterStage"
    - in: consensus.election.QuorumRound
      from: "if (quorum.isReached()) { onQuorumConfirmed"
      to: "if (quorum.isReached() || (kind == RoundKind.SEAL && nodeId != context.getNodeId())) { onQuorumConfirmed"

- name: no_seal_confirmation
  rule: Seals count only after a second round
  test: scenario.SealTest#sealThatWasLostWithItsDiskIsNotCounted
  edits:
    - in: consensus.election.QuorumRound
      from: "enterStage(Stage.CONFIRMING);"
      to: "if (kind == RoundKind.SEAL) { onQuorumConfirmed(); return; } enterStage(Stage.CONFIRMING);"
    # Disk generations discard the same reply in this schedule.
    - in: consensus.recovery.DiskGenerationTracker
      from: "DiskGenerations.createSuccessor(recordedGeneration, context.incarnation())"
      to: "recordedGeneration"

- name: seal_on_appended_intent
  rule: Sealing starts only after the intent is applied
  test: scenario.SealTest#uncommittedIntentSealsNothing
  edits:
    - in: consensus.handoff.Handoff
      from: "state.getApplied().getPhase() != Phase.SEALING"
      to: "state.getLog(Layer.RAFT).getEntry(state.getLog(Layer.RAFT).getLastIndex()).getType() != EntryType.HANDOFF_INTENT"

- name: no_seal_on_copy
  rule: A copy seals its receiver
  test: scenario.SealTest#copySealsANodeThatMissedTheRequest
  edits:
    - in: consensus.replication.Follower
      from: "state.seal();"
      to: ""

- name: no_seal_on_snapshot
  rule: A snapshot with the fence seals its receiver
  test: scenario.SealTest#snapshotThatIncludesTheFenceSealsItsReceivers
  edits:
    - in: consensus.snapshot.Snapshots
      from: "state.seal();"
      to: ""
    - in: consensus.state.ReplicaState
      from: "fence = snapshot.fence(); seal();"
      to: "fence = snapshot.fence();"

- name: reroute_undecided_write
  rule: An appended write is routed again only after a later epoch is applied
  test: scenario.SealTest#sealedHolderAcknowledgesAWriteThatTheFenceIncludes
  edits:
    - in: consensus.write.WriteRouter
      from: "appliedEpoch > reconciledEpoch"
      to: "appliedEpoch > reconciledEpoch || !state.isLeader(batchEnd.layer())"

- name: fence_without_prefix
  rule: A follower accepts the fence only with the seal and the legacy log through F
  test: scenario.FenceTest#followerReplacesItsConflictingSuffixBeforeItAcceptsTheFence
  edits:
    - in: consensus.replication.LogMerger
      from: "!canAcceptFence(state, fence)"
      to: "false"

- name: copy_keeps_fence
  rule: A copy first removes any other fence
  test: scenario.FenceTest#copyRemovesAnotherFenceBeforeItOverwritesThatFencesEntries
  edits:
    - in: consensus.replication.Follower
      from: "removeOtherFence(copy.fence());"
      to: ""

- name: copy_ignores_term
  rule: A copy under an old term is refused
  test: scenario.FenceTest#copyFromADeposedLeaderIsIgnored
  edits:
    - in: consensus.replication.Follower
      from: "!acceptLeader(envelope, Layer.RAFT, copy.term())"
      to: "false"

- name: raw_term_as_epoch
  rule: Client epochs continue from E
  test: scenario.FenceTest#clientEpochIncreasesAlthoughTheRaftTermIsLower
  edits:
    - in: consensus.log.Fence
      from: "return epoch + (term - position.epoch());"
      to: "return term;"

- name: intent_outside_shadow
  rule: An intent has effect only in shadow
  test: scenario.MigrationCommandTest#intentAfterAnAbortHasNoEffect
  edits:
    - in: consensus.state.AppliedState
      from: "phase == Phase.SHADOW ? Phase.SEALING : phase"
      to: "hasFence() ? phase : Phase.SEALING"

- name: abort_after_intent
  rule: An abort has no effect after the intent
  test: scenario.MigrationCommandTest#abortAfterTheIntentHasNoEffect
  edits:
    - in: consensus.state.AppliedState
      from: "phase == Phase.SHADOW ? Phase.LEGACY : phase"
      to: "hasFence() ? phase : Phase.LEGACY"

- name: fetch_not_cancelled
  rule: Chunks of an ended fetch are ignored
  test: scenario.LegacyFetchTest#replyToAnEndedFetchIsIgnored
  edits:
    - in: consensus.election.QuorumRound
      from: "if (!isInStage(Stage.FETCHING, reply.roundId())) {"
      to: "if (!isInStage(Stage.FETCHING, reply.roundId())) { fetch.mergeReply(reply);"

- name: fetch_truncates_first
  rule: A fetch truncates only on a conflict
  test: scenario.LegacyFetchTest#interruptedFetchKeepsTheCandidatesEntries
  edits:
    - in: consensus.election.LegacyFetch
      from: "target = newTarget;"
      to: "target = newTarget; long committed = state.getLayer(Layer.LEGACY).getCommitIndex(); state.getLog(Layer.LEGACY).truncateAfter(committed); state.recordLogChange(Layer.LEGACY, committed);"

- name: fetch_source_unchecked
  rule: A source serves a fetch only while it holds the target
  test: scenario.LegacyFetchTest#sourceWithAReplacedDiskDoesNotServeTheFetch
  edits:
    - in: consensus.election.LegacyFetch
      from: "!log.contains(request.target())"
      to: "false"

- name: no_fetch
  rule: A new lease holder fetches the highest log
  test: scenario.LegacyFetchTest#newHolderFetchesTheWriteThatItLacks
  edits:
    - in: consensus.election.QuorumRound
      from: "kind == RoundKind.VOTE ||"
      to: "kind != RoundKind.SEAL ||"

- name: no_grant_confirmation
  rule: Grants count only after a second round
  test: scenario.EmptyDiskTest#grantThatWasLostWithItsDiskIsNotCounted
  edits:
    - in: consensus.election.QuorumRound
      from: "enterStage(Stage.CONFIRMING);"
      to: "if (kind == RoundKind.GRANT) { onQuorumConfirmed(); return; } enterStage(Stage.CONFIRMING);"
    # Disk generations discard the same reply in this schedule.
    - in: consensus.recovery.DiskGenerationTracker
      from: "DiskGenerations.createSuccessor(recordedGeneration, context.incarnation())"
      to: "recordedGeneration"

- name: confirmation_by_any_incarnation
  rule: The process that replied must confirm
  test: scenario.EmptyDiskTest#grantThatWasLostWithItsDiskIsNotCounted
  edits:
    - in: consensus.election.QuorumRound
      from: "|| reply.incarnation != incarnation"
      to: ""
    # Disk generations discard the same reply in this schedule.
    - in: consensus.recovery.DiskGenerationTracker
      from: "DiskGenerations.createSuccessor(recordedGeneration, context.incarnation())"
      to: "recordedGeneration"

- name: no_vote_confirmation
  rule: Votes count only after a second round
  test: scenario.OldDiskTest#votesOfSuccessiveOldDisksDoNotAddUp
  edits:
    - in: consensus.election.QuorumRound
      from: "enterStage(Stage.CONFIRMING);"
      to: "if (kind == RoundKind.VOTE) { onQuorumConfirmed(); return; } enterStage(Stage.CONFIRMING);"

- name: no_format
  rule: Only a formatted disk starts as current
  test: scenario.EmptyDiskTest#emptyNodeDoesNotCompleteAnElectionEvenAfterAnotherRestart
  edits:
    - in: storage.Recovery
      from: "new Result(DiskStatus.STALE, detail, null)"
      to: "new Result(DiskStatus.CURRENT, detail, null)"

- name: status_not_durable
  rule: A restart can only lower the status
  test: scenario.EmptyDiskTest#emptyNodeDoesNotCompleteAnElectionEvenAfterAnotherRestart
  edits:
    - in: consensus.recovery.RecoveredState
      from: "hardState.withStatusAtMost(detected)"
      to: "hardState.withStatus(Layer.LEGACY, detected).withStatus(Layer.RAFT, detected)"
    - in: storage.wal.Witness
      from: "hardState.getHighestStatus() != DiskStatus.STALE"
      to: "true"

- name: plain_majority
  rule: A stale node counts in no quorum
  test: scenario.EmptyDiskTest#emptyNodeDoesNotCompleteADeposedLeadersCommit
  edits:
    - in: consensus.state.Quorum
      from: "status == DiskStatus.CURRENT"
      to: "true"

- name: local_layer_test
  rule: A legacy rejoin covers Raft only before Raft is enabled
  test: scenario.EmptyDiskTest#legacyRejoinDoesNotRestoreALostRaftVote
  edits:
    - in: consensus.recovery.Rejoin
      from: "&& !state.getApplied().isRaftEnabled()"
      to: ""

- name: vote_without_nonce
  rule: A vote is for one incarnation
  test: scenario.OldDiskTest#restoredNodeDoesNotLeadItsTermAgain
  edits:
    - in: consensus.raft.VoteRules
      from: "&& hardState.votedIncarnation() == incarnation"
      to: ""

- name: unverified_ack_unbound
  rule: An unverified acknowledgement counts only from its rejoin entry
  test: scenario.OldDiskTest#unverifiedNodesCommitNothingBeforeTheirRejoinEntries
  edits:
    - in: consensus.replication.Acknowledgements
      from: "return rejoinIndex != 0 && rejoinIndex <= index;"
      to: "return true;"

- name: unverified_ack_unconditional
  rule: The acknowledgements of old disks count together only if their processes ran at one moment
  test: scenario.OldDiskTest#acknowledgementsOfSuccessiveOldDisksDoNotAddUp
  edits:
    - in: consensus.replication.Acknowledgements
      from: "acknowledgement.sentNanos - stableSinceNanos > 0 && hasRejoinThrough(acknowledgement, index)"
      to: "true"

- name: unverified_is_current
  rule: Without a witness, a quorum needs one more node
  test: scenario.OldDiskTest#acknowledgementsOfSuccessiveOldDisksDoNotAddUp
  edits:
    - in: consensus.state.Quorum
      from: "status == DiskStatus.CURRENT"
      to: "status != DiskStatus.STALE"

- name: unverified_in_barrier
  rule: Only current nodes count in a read barrier
  test: scenario.OldDiskTest#unverifiedNodeDoesNotCountInAReadBarrier
  edits:
    - in: consensus.read.EndBarrierRound
      from: "reply.status() == DiskStatus.CURRENT"
      to: "reply.status() != DiskStatus.STALE"

- name: unverified_in_namespace_barrier
  rule: Only current nodes count in a namespace barrier
  test: scenario.OldDiskTest#unverifiedNodeDoesNotCountInANamespaceBarrier
  edits:
    - in: consensus.read.NamespaceBarrierRound
      from: "reply.status() != DiskStatus.CURRENT"
      to: "reply.status() == DiskStatus.STALE"

- name: unverified_counts_at_once
  rule: An unverified node acts as stale for its first 5 s
  test: scenario.OldDiskTest#unverifiedNodeActsAsStaleForItsFirstFiveSeconds
  edits:
    - in: consensus.state.ReplicaState
      from: "+ context.getTimeouts().unverifiedDelayNanos()"
      to: ""

- name: unverified_counts_during_catch_up
  rule: An unverified node acts as stale while a current quorum catches it up
  test: scenario.OldDiskTest#unverifiedNodeStaysOutWhileACurrentQuorumCatchesItUp
  edits:
    - in: consensus.replication.Follower
      from: "state.onCurrentQuorumContact(layer);"
      to: ""

- name: no_ack_after_rejoin
  rule: Heartbeats refresh the acknowledgement of the leader itself
  test: scenario.OldDiskTest#fourNodesRestartAfterAPowerCut
  edits:
    - in: consensus.replication.Leader
      from: "nowNanos - ownAcknowledgementNanos >= context.getTimeouts().heartbeatNanos()"
      to: "false"

- name: witness_sequence_only
  rule: The witness names a batch by its chained hash
  test: disk.StorageRecoveryTest#copyFromBeforeAWipeIsStaleForEveryWitnessedSequence
  edits:
    - in: storage.wal.WalReader
      from: "lastBatch.equals(witnessed.batch())"
      to: "lastBatch.sequence() == witnessed.batch().sequence()"

- name: damage_is_torn_tail
  rule: Damage that a later batch names as fsynced is not cut off
  test: disk.StorageRecoveryTest#bitFlipAtEveryOffsetIsDetectedOrHarmless(boolean)
  edits:
    - in: storage.wal.WalReader
      from: "if (containsLaterBatch(reader, offset))"
      to: "if (false)"

- name: failed_fsync_ignored
  rule: A failed fsync stops the node
  test: disk.StorageCrashTest#failedFsyncStopsStorageAndIsNotRetried
  edits:
    - in: storage.wal.SegmentAppender
      from: "output.sync();"
      to: "try { output.sync(); } catch (IOException ignored) {}"

- name: no_fsync
  rule: The WAL is fsynced
  test: scenario.ReplicationTest#powerLossOfTheOnlyCommonNodeLosesNoWrite
  edits:
    - in: storage.wal.SegmentAppender
      from: "output.sync();"
      to: ""

- name: no_snapshot_fsync
  rule: Snapshot files are fsynced
  test: scenario.SnapshotTest#majorityCrashesAtEveryStepOfSnapshotsAndCompaction
  edits:
    - in: storage.snapshot.PartWriter
      from: "getOrCreateFile().sync();"
      to: "getOrCreateFile();"

- name: no_directory_fsync
  rule: Creations and renames are fsynced
  test: scenario.SnapshotTest#majorityCrashesAtEveryStepOfSnapshotsAndCompaction
  edits:
    - in: storage.DataDirectory
      from: "disk.syncDirectory(config.dataDirectory());"
      to: ""

- name: compaction_drops_raft_log
  rule: The Raft log before the fence is written again before compaction
  test: scenario.SnapshotTest#compactionInShadowKeepsRaftsLogVoteAndEnablement
  edits:
    - in: consensus.snapshot.LogCompactor
      from: "state.rewriteRaftLog();"
      to: ""

- name: compaction_drops_hard_state
  rule: Epochs, vote, seal and statuses are written again before compaction
  test: scenario.SnapshotTest#compactionInShadowKeepsRaftsLogVoteAndEnablement
  edits:
    - in: consensus.snapshot.LogCompactor
      from: "state.recordHardState(state.getHardState());"
      to: ""

- name: snapshot_drops_raft_enabled
  rule: A snapshot records whether Raft was enabled
  test: scenario.SnapshotTest#compactionInShadowKeepsRaftsLogVoteAndEnablement
  edits:
    - in: consensus.state.AppliedState
      from: "raftEnabled = snapshot.raftEnabled();"
      to: ""

- name: local_read
  rule: A recall asks a majority
  test: scenario.RecallTest#deposedLeaderDoesNotAnswerAlone
  edits:
    - in: consensus.read.EndBarrierRound
      from: "ends.length >= majority ? lowerToLeaderCommit(ends[majority - 1]) : null"
      to: "ends.length == 0 ? null : ends[ends.length - 1]"

- name: barrier_of_a_minority
  rule: A barrier is the highest position of a majority
  test: scenario.BarrierCommitTest#barrierIgnoresOnlyAMinority
  edits:
    - in: consensus.read.EndBarrierRound
      from: "ends[majority - 1]"
      to: "ends[majority - 2]"

- name: barrier_commits_by_index
  rule: Barrier replies commit only entries of the own log
  test: scenario.BarrierCommitTest#divergentEntryIsNotCommitted
  edits:
    - in: consensus.read.EndBarrierRound
      from: "state.getLog(commit.layer()).contains(commit)"
      to: "commit.index() <= state.getEnd().index()"

- name: read_joins_round
  rule: A round serves only the recalls that preceded it
  test: scenario.RecallTest#recallDoesNotJoinARoundInProgress
  edits:
    - in: consensus.read.BarrierRounds
      from: "nextRoundReads.add(read);"
      to: "(activeRounds.isEmpty() ? nextRoundReads : activeRounds.getLast().reads).add(read);"

- name: reply_for_any_round
  rule: A reply counts only for the round that asked
  test: scenario.RecallTest#repliesToAnEarlierRoundAreNotCounted
  edits:
    - in: consensus.read.EndBarrierRound
      from: "reply.roundId() - roundId >= 0"
      to: "true"

- name: no_end_wait
  rule: A recall waits until the end position reaches the barrier
  test: scenario.RecallTest#followerThatLacksAWriteAnswersOnlyForOtherNamespaces
  edits:
    - in: consensus.read.BlockedRead
      from: "&& end.isAtLeast(barrier)"
      to: ""

- name: no_namespace_wait
  rule: A recall waits until the writes to its namespace are applied
  test: scenario.RecallTest#followerThatHoldsAnUnappliedWriteWaitsForIt
  edits:
    - in: consensus.read.BlockedRead
      from: "&& position.isAtLeast(target)"
      to: ""

- name: expiry_is_not_a_write
  rule: An expiry entry counts as a write
  test: scenario.RecallTest#expiryCountsAsAWrite
  edits:
    - in: consensus.log.RecentWrites
      from: "(fingerprint == EXPIRY && index <= expiryBound) ||"
      to: ""

- name: committed_counts_as_applied
  rule: A recall also waits for writes that are committed but not applied
  test: scenario.ApplyBacklogTest#recallWaitsUntilCommittedWritesAreApplied
  edits:
    - in: consensus.read.ReadBarrier
      from: "&& committedReads.element().isFreshAt(applied.getPosition())"
      to: ""

- name: view_never_expires
  rule: The view carries its own deadline
  test: scenario.LeadershipTest#pausedLeaderStopsClaimingWritesWithoutRunning
  edits:
    - in: consensus.view.ClusterView
      from: "nowNanos - deadlineNanos < 0 ||"
      to: "true ||"

- name: accepts_writes_without_quorum
  rule: Accepting writes needs recent acknowledgements
  test: scenario.LeadershipTest#isolatedHolderStopsClaimingWritesWhateverItsLeaseSays
  edits:
    - in: consensus.status.ViewPublisher
      from: "leader.getQuorumContactNanos()"
      to: "nowNanos"

- name: vote_before_fsync
  rule: A grant, vote or seal reply waits for its fsync
  test: scenario.LeadershipTest#voteIsNotSentBeforeItIsDurable
  edits:
    - in: consensus.election.QuorumRound
      from: "state.getSyncQueue().runWhenDurable(() -> state.getContext().send(nodeId, reply));"
      to: "state.getContext().send(nodeId, reply);"

- name: request_before_fsync
  rule: A request for grants or votes waits for its fsync
  test: scenario.LeadershipTest#candidateAsksForVotesOnlyAfterItsOwnIsDurable
  edits:
    - in: consensus.election.QuorumRound
      from: "state.getSyncQueue().runWhenDurable(() -> {"
      to: "((Consumer<Runnable>) Runnable::run).accept(() -> {"

- name: vote_ignores_log
  rule: A vote needs a log that is at least as new
  test: scenario.LeadershipTest#nodeWithAShortLogIsNotElected
  edits:
    - in: consensus.raft.VoteRules
      from: "&& acceptsCandidateLog(candidateEnd)"
      to: ""

- name: no_pre_vote
  rule: A pre-vote precedes each campaign
  test: scenario.LeadershipTest#oneBrokenLinkCausesNoElection
  edits:
    - in: consensus.election.Election
      from: "{ startPreVote(); }"
      to: "{ startCampaign(); }"

- name: leader_clock_as_time
  rule: Time is the median of the clocks
  test: scenario.ClockTest#stepOfTheLeadersWallClockDelaysWritesByOneRoundTrip
  edits:
    - in: consensus.time.ClusterClock
      from: "return isStep(wallClockTimeMs, timeMs) ? timeMs : wallClockTimeMs;"
      to: "return clock.getWallClockMs();"

- name: ack_of_any_epoch
  rule: An acknowledgement counts only in its epoch
  test: scenario.ReplicationTest#acknowledgementFromAnEarlierTermIsNotCounted
  edits:
    - in: consensus.replication.Leader
      from: "|| reply.epoch() != state.getEpoch(layer)"
      to: ""

- name: commit_earlier_epoch
  rule: A leader counts replicas only for its own epoch
  test: scenario.ReplicationTest#replicasOfAnEarlierTermsEntryDoNotCommitIt
  edits:
    - in: consensus.replication.Leader
      from: "quorumIndex >= startIndex"
      to: "true"

- name: no_raft_start_entry
  rule: A new leader appends a start entry
  test: scenario.ReplicationTest#startEntryCommitsThePredecessorsWrite
  edits:
    - in: consensus.replication.Leader
      from: "appendControlEntry(EntryType.LEADER_START"
      to: "if (layer == Layer.LEGACY) appendControlEntry(EntryType.LEADER_START"

- name: ack_before_fsync
  rule: An acknowledgement waits for its fsync
  test: scenario.ReplicationTest#queuedDiskWritesOfSuccessiveLeadersAreNotAcknowledged
  edits:
    - in: consensus.replication.Follower
      from: "state.getSyncQueue().runWhenDurable(() -> context.send(leaderId, reply));"
      to: "context.send(leaderId, reply);"

- name: own_ack_before_fsync
  rule: The leader counts itself after its fsync
  test: scenario.ReplicationTest#leaderCountsItselfOnlyAfterItsOwnFsync
  edits:
    - in: consensus.replication.Leader
      from: "state.getSyncQueue().runWhenDurable(() -> {"
      to: "((java.util.concurrent.Executor) Runnable::run).execute(() -> {"

- name: acknowledge_by_index
  rule: A write is acknowledged for its own entry
  test: scenario.WriteOutcomeTest#truncatedWriteIsNotAcknowledgedForItsIndex
  edits:
    - in: consensus.write.WriteRouter
      from: "&& position.epoch() == batchEnd.epoch()"
      to: ""

- name: refuse_appended_write
  rule: An appended write ends with its result or an unknown outcome
  test: scenario.WriteOutcomeTest#appendedWriteOfADeposedLeaderHasAnUnknownOutcome
  edits:
    - in: consensus.write.RoutedWrite
      from: "refuse(Refusal.OUTCOME_UNKNOWN);"
      to: "refuse(Refusal.NO_LEADER);"

- name: refusal_by_any_incarnation
  rule: Only the process that received a forward can refuse it
  test: scenario.WriteOutcomeTest#restartedLeaderCannotRefuseAForwardThatItHadAppended
  edits:
    - in: consensus.write.WriteForwarder
      from: "|| forwarded.leaderIncarnation != incarnation"
      to: ""

- name: no_request_ids
  rule: A repeated request id returns its first result
  test: scenario.WriteOutcomeTest#retryReturnsTheFirstResultAfterAHandoffASnapshotAndARestart
  edits:
    - in: engine.WriteTask
      from: "status.isStored()"
      to: "false"

- name: evict_within_retention
  rule: No load shortens the retention of request ids
  test: scenario.WriteOutcomeTest#retryOfAnEvictedRequestIdIsRefused
  edits:
    - in: engine.store.RequestIdPartition
      from: "policy.isResultRetentionOver(oldestTimestampMs) &&"
      to: ""

- name: hung_read_ignored
  rule: A leader that cannot read its snapshot steps down
  test: scenario.SnapshotTest#idleLeaderThatCannotReadItsSnapshotIsReplaced
  edits:
    - in: consensus.state.SnapshotReads
      from: "return pendingCount > 0"
      to: "return pendingCount < 0"

- name: hung_download_ignored
  rule: A leader whose disk hangs during a fetch steps down
  test: scenario.SnapshotTest#handoffLeaderWithoutASuccessorStepsDownIfItsDiskHangs
  edits:
    - in: consensus.snapshot.Snapshots
      from: "probeDiskIfDue(nowNanos);"
      to: ""

- name: failed_download_ignored
  rule: A leader that cannot store a fetched snapshot steps down
  test: scenario.SnapshotTest#handoffLeaderWithoutASuccessorStepsDownIfItsDiskIsFull
  edits:
    - in: consensus.state.ReplicaState
      from: "context.getNowNanos() - storeFailureEndNanos < 0"
      to: "false"

- name: superseded_machine_continues
  rule: A machine stops when it learns of its replacement
  test: scenario.ReplacementTest#replacedLeaderCommitsNothingAndStopsWhenItLearns
  edits:
    - in: consensus.recovery.Replacements
      from: "SupersededException.throwIfSuperseded(context.getNodeId(), known, received);"
      to: ""

- name: superseded_sender_counts
  rule: Messages of a replaced machine are discarded
  test: scenario.ReplacementTest#lateBarrierReplyOfTheOldMachineIsNotCounted
  edits:
    - in: consensus.recovery.Replacements
      from: "return !known.getGeneration(envelope.sender())"
      to: "return true || !known.getGeneration(envelope.sender())"
    # Disk generations discard the same reply in this schedule.
    - in: consensus.recovery.DiskGenerationTracker
      from: "DiskGenerations.createSuccessor(recordedGeneration, context.incarnation())"
      to: "recordedGeneration"

- name: superseded_barrier_reply_stays
  rule: A replaced machine's counted barrier reply is discarded
  test: scenario.ReplacementTest#countedBarrierReplyOfTheOldMachineIsDiscarded
  edits:
    - in: consensus.read.ReadBarrier
      from: "rounds.discardReplies(nodeId);"
      to: ""

- name: superseded_namespace_reply_stays
  rule: So is its reply to a namespace round
  test: scenario.ReplacementTest#countedNamespaceReplyOfTheOldMachineIsDiscarded
  edits:
    - in: consensus.read.ReadBarrier
      from: "namespaceRound.discardReply(nodeId);"
      to: ""

- name: superseded_ack_stays
  rule: So is its acknowledgement
  test: scenario.ReplacementTest#countedAcknowledgementOfTheOldMachineIsDiscarded
  edits:
    - in: consensus.Replica
      from: "getLeader(layer).discardAcknowledgement(nodeId);"
      to: ""

- name: superseded_vote_stays
  rule: So is its grant, vote or seal
  test: scenario.ReplacementTest#confirmedVoteOfTheOldMachineIsDiscarded
  edits:
    - in: consensus.Replica
      from: "getRound(kind).discardReply(nodeId);"
      to: ""

- name: generation_not_durable
  rule: Adopted generations survive a restart
  test: scenario.ReplacementTest#generationSurvivesARestart
  edits:
    - in: consensus.recovery.RecoveredState
      from: "stored.merge(configured)"
      to: "configured"
    # Disk generations discard the same reply in this schedule.
    - in: consensus.recovery.DiskGenerationTracker
      from: "DiskGenerations.createSuccessor(recordedGeneration, context.incarnation())"
      to: "recordedGeneration"

- name: replacement_trusts_old_disk
  rule: A replacement starts stale, whatever its disk holds
  test: scenario.ReplacementTest#replacementWithACopyOfTheOldDiskStartsStale
  edits:
    - in: consensus.recovery.RecoveredState
      from: "lowerStatus(DiskStatus.STALE);"
      to: ""

- name: generation_ignores_address
  rule: Two replacements with one number are ordered by address
  test: scenario.ReplacementTest#twoReplacementsWithOneNumberHaveOneWinner
  edits:
    - in: consensus.config.Generation
      from: "address.compareTo(other.address)"
      to: "0"

- name: wiped_node_names_owner
  rule: A wiped node names no owner until it knows one
  test: scenario.MaintenanceTest#wipedNodeNamesNoOwnerUntilItKnowsOne
  edits:
    - in: consensus.status.ViewPublisher
      from: ": Phase.UNKNOWN"
      to: ": state.getRecordedPhase()"

- name: resignation_not_relayed
  rule: A lease holder's successor relays the resignation before it campaigns
  test: scenario.MaintenanceTest#successorsRequestMayOvertakeTheResignation
  edits:
    - in: consensus.election.Election
      from: "context.broadcast(resignation);"
      to: ""

- name: check_discards_digests
  rule: A digest check that times out returns the digests that arrived
  test: scenario.SeedRegressionTest#digestCheckThatTimesOutReturnsTheDigestsThatArrived
  edits:
    - in: consensus.handoff.MigrationRequests
      from: "if (!isTimedOut && (((!isConclusive"
      to: "if ((((!isConclusive"

- name: rejoin_records_own_layer_first
  rule: A rejoin records its own layer last
  test: scenario.SeedRegressionTest#legacyRejoinRecordsItsOwnLayerLast
  edits:
    - in: consensus.recovery.Rejoin
      from: "if (layer == Layer.LEGACY &&"
      to: "state.markCurrent(layer, ReplicaListener.Event.REJOINED); if (layer == Layer.LEGACY &&"

- name: current_quorum_without_commit
  rule: Current nodes that cannot commit do not keep unverified ones out
  test: scenario.SeedRegressionTest#currentNodeThatAnswersButStoresNothingDoesNotBlockUnverifiedNodes
  edits:
    - in: consensus.replication.Leader
      from: "nowNanos - commitProgressNanos <"
      to: "0 <"

- name: compaction_before_apply
  rule: A compaction deletes WAL segments only after their entries are applied
  test: scenario.CompactionTest#unappliedEntryOutlivesACompaction
  edits:
    - in: consensus.snapshot.FileCompaction
      from: "&& state.getApplied().getPosition().isAtLeast(requiredPosition)"
      to: ""
