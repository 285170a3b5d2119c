- name: newer_disk_is_current
  rule: A witness vouches only for the state at which its node stopped
  test: scenario.MovedDiskTest#copyFromTheSecondHostIsUnverifiedOnTheFirst
  edits:
    - in: storage.wal.WalReader
      from: "return continuesWitness ?"
      to: "return false ?"

- name: rejoin_keeps_disk_generation
  rule: Each rejoin takes a new disk generation
  test: scenario.MovedDiskTest#copyThatMatchesTheFirstWitnessCompletesNoQuorum
  edits:
    - in: consensus.recovery.DiskGenerationTracker
      from: "DiskGenerations.createSuccessor(recordedGeneration, context.incarnation())"
      to: "recordedGeneration"

- name: disk_generation_not_durable
  rule: Adopted disk generations survive a restart
  test: scenario.MovedDiskTest#copyThatMatchesTheFirstWitnessCompletesNoQuorum
  edits:
    - in: storage.wal.RecordCodec
      from: "state.diskGenerations().encode(output);"
      to: "DiskGenerations.INITIAL.encode(output);"

- name: superseded_disk_stays_current
  rule: A node that learns of a later disk generation of its own is unverified
  test: scenario.MovedDiskTest#copyThatMatchesTheFirstWitnessCompletesNoQuorum
  edits:
    - in: consensus.recovery.DiskGenerationTracker
      from: ".withStatusAtMost(DiskStatus.UNVERIFIED)"
      to: ""

- name: superseded_disk_counts
  rule: Messages of an earlier disk generation are discarded
  test: scenario.MovedDiskTest#lateAcknowledgementOfAnEarlierDiskIsNotCounted
  edits:
    - in: consensus.recovery.DiskGenerationTracker
      from: "received.getGeneration(envelope.sender()) == getRecordedGeneration(envelope.sender())"
      to: "true"

- name: superseded_disk_reply_stays
  rule: Counted replies of an earlier disk generation are discarded
  test: scenario.MovedDiskTest#countedAcknowledgementOfAnEarlierDiskIsDiscarded
  edits:
    - in: consensus.recovery.DiskGenerationTracker
      from: "changeListener.accept(nodeId);"
      to: ""

- name: superseded_disk_counts_itself
  rule: A superseded node ignores informed peers until its demotion is durable
  test: scenario.MovedDiskTest#supersededLeaderDoesNotCountItselfBeforeItsDemotionIsDurable
  edits:
    - in: consensus.recovery.DiskGenerationTracker
      from: "&& received.getGeneration(context.getNodeId()) <= announcedGeneration"
      to: ""

- name: disk_generation_announced_early
  rule: A node announces its disk generation only after the fsync
  test: scenario.MovedDiskTest#replyAsCurrentNeverCarriesTheSupersedingGeneration
  edits:
    - in: consensus.recovery.DiskGenerationTracker
      from: ".withGeneration(context.getNodeId(), announcedGeneration)"
      to: ""

- name: rejoin_ignores_disk_generation
  rule: A rejoin entry is for one disk generation
  test: scenario.MovedDiskTest#rejoinEntryOfASupersededGenerationHasNoEffect
  edits:
    - in: consensus.config.DiskGenerations
      from: "incarnation + byNodeId[nodeId]"
      to: "incarnation"

- name: disk_generation_without_leader
  rule: A node takes a disk generation only once it knows a leader
  test: scenario.MovedDiskTest#startOfAllNodesWithoutTheirVolumesChangesNothing
  edits:
    - in: consensus.recovery.Rejoin
      from: "state.getLayer(layer).getLeaderId() != ClusterView.NO_NODE"
      to: "true"

- name: replaced_disk_generation_adopted
  rule: A peer that does not know of a replacement passes on no disk generation of the replaced machine
  test: scenario.MovedDiskTest#abandonedRejoinOfAReplacedMachineDoesNotDemoteItsReplacement
  edits:
    - in: consensus.recovery.DiskGenerationTracker
      from: "envelope.generations(),"
      to: "state.getHardState().generations(),"

- name: replaced_disk_generation_kept
  rule: A node that learns of a replacement drops the disk generation of the replaced machine
  test: scenario.MovedDiskTest#abandonedRejoinOfAReplacedMachineDoesNotDemoteItsReplacement
  edits:
    - in: consensus.port.HardState
      from: ".resetReplacedMachines(generations, value)"
      to: ""

- name: stale_node_writes_witness
  rule: A stale node keeps the previous witness
  test: scenario.MovedDiskTest#startOfAllNodesWithoutTheirVolumesChangesNothing
  edits:
    - in: storage.wal.Witness
      from: "if (!isWrittenUnder(hardState))"
      to: "if (false)"

- name: rejoined_disk_is_stale
  rule: A disk that rejoined on another host is unverified
  test: scenario.MovedDiskTest#volumesThatWereCompactedOnOtherHostsReturnUnverified
  edits:
    - in: storage.wal.WalReader
      from: "|| getDiskGeneration() > witnessed.diskGeneration()"
      to: ""

- name: compacted_disk_is_stale
  rule: So is one that was only compacted there
  test: scenario.MovedDiskTest#volumeThatWasCompactedWithoutRejoiningReturnsUnverified
  edits:
    - in: storage.wal.WalReader
      from: "return releasedBeforeRejoin ||"
      to: "return"

- name: histories_not_compared
  rule: Every message is checked against the applied history
  test: scenario.ForkTest#contradictedNodeStops(io.relaymem.consensus.log.Layer,int,int,boolean)
  edits:
    - in: consensus.recovery.ForkDetector
      from: "applied.contradicts(envelope.historyEnd())"
      to: "false"

- name: history_conflict_not_sent
  rule: The node that is ahead reports a conflict to the other
  test: scenario.ForkTest#contradictedNodeStops(io.relaymem.consensus.log.Layer,int,int,boolean)
  edits:
    - in: consensus.recovery.ForkDetector
      from: "context.send(envelope.sender(), new Message.HistoryConflict(envelope.incarnation()));"
      to: ""

- name: snapshot_without_history
  rule: A snapshot keeps the leader history
  test: scenario.ForkTest#downloadedSnapshotKeepsTheLeaderHistoryAcrossARestart
  edits:
    - in: consensus.state.AppliedState
      from: "history = snapshot.history();"
      to: ""

- name: fence_starts_no_span
  rule: The fence is part of the leader history
  test: scenario.ForkTest#fenceBelowTheAppliedEntriesOfTheSameLeaseIsAContradiction
  edits:
    - in: consensus.log.LeaderHistory
      from: "entry.getType() == EntryType.FENCE && spans.size() > 1"
      to: "false"

- name: control_history_not_compared
  rule: Raft entries before the fence are compared too
  test: scenario.ForkTest#lostMigrationStepIsAContradiction
  edits:
    - in: consensus.state.AppliedState
      from: "peer.controlIndex() <= controlIndex"
      to: "false"

- name: conflicting_peer_counts
  rule: Nodes with different histories ignore each other
  test: scenario.ForkTest#minorityIsIgnoredButStopsNoNode
  edits:
    - in: consensus.Replica
      from: "forks.admitMessage(envelope)"
      to: "(forks.admitMessage(envelope) || !(envelope.message() instanceof Message.HistoryConflict))"

- name: minority_stops_node
  rule: Only a majority makes a node stop as diverged
  test: scenario.ForkTest#minorityIsIgnoredButStopsNoNode
  edits:
    - in: consensus.recovery.ForkDetector
      from: "nodeIds.size() >= context.getMembership().getMajority()"
      to: "nodeIds.size() >= 1"

- name: restarted_node_serves_min_index
  rule: A process serves min_index without a quorum only after it has compared its history with a majority
  test: scenario.ForkTest#restartedDivergedNodeRefusesMinIndex
  edits:
    - in: consensus.recovery.ForkDetector
      from: "!isHistoryAccepted &&"
      to: "false &&"

- name: empty_disk_confirms_history
  rule: Only a current peer confirms a history
  test: scenario.ForkTest#peersWithEmptyDisksDoNotConfirmARestartedDivergedNode
  edits:
    - in: consensus.recovery.ForkDetector
      from: "&& report.legacyStatus() == DiskStatus.CURRENT"
      to: ""

- name: one_way_link_confirms_history
  rule: Only a peer that receives a node's messages confirms its history
  test: scenario.ForkTest#comparisonsFromBeforeTheForkDoNotConfirmADivergedNodeAfterAConflict
  edits:
    - in: consensus.recovery.ForkDetector
      from: "&& report.hasReceiverReport()"
      to: ""

- name: comparison_with_an_earlier_process_confirms_history
  rule: A peer confirms only the history of the process that it has heard
  test: scenario.ForkTest#recentComparisonsWithAnEarlierProcessDoNotConfirmADivergedNode
  edits:
    - in: consensus.recovery.ForkDetector
      from: "&& report.echo().receiverIncarnation() == context.incarnation()"
      to: ""

- name: report_during_replay_confirms_history
  rule: Only a peer that has compared the replayed history confirms it
  test: scenario.ForkTest#peersThatReceiveReportsOnlyDuringTheReplayDoNotConfirmADivergedNode
  edits:
    - in: consensus.recovery.ForkDetector
      from: "&& report.comparedIndex() >= requiredIndex"
      to: ""

- name: conflict_keeps_confirmations
  rule: A conflict discards the earlier confirmations of a history
  test: scenario.ForkTest#peersWithEmptyDisksDoNotConfirmAContradictedNode
  edits:
    - in: consensus.recovery.ForkDetector
      from: "comparedNodes = 1 << context.getNodeId();"
      to: ""

- name: divergence_not_durable
  rule: A diverged node does not start again
  test: scenario.ForkTest#contradictedNodeStops(io.relaymem.consensus.log.Layer,int,int,boolean)
  edits:
    - in: storage.NodeStorage
      from: "marker.requireNotDiverged();"
      to: ""

- name: download_before_replay
  rule: A node applies its committed entries before it downloads a snapshot
  test: scenario.ForkTest#nodeDownloadsNoSnapshotBeforeItHasAppliedItsOwnLog
  edits:
    - in: consensus.snapshot.Snapshots
      from: "if (state.hasApplyBacklog())"
      to: "if (false)"

- name: committed_mismatch_retried
  rule: A mismatch at a committed entry is a conflict
  test: scenario.ForkTest#heartbeatThatContradictsCommittedEntriesIsAConflictBeforeTheyAreApplied
  edits:
    - in: consensus.replication.LogMerger
      from: "requireUncommitted(state, layer, previous.index());"
      to: ""
