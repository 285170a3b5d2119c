# Reports, and the rule by which a client accepts a probed recall.

- name: probe_minority_confirms
  rule: A majority must confirm a result
  test: scenario.ProbeTest#onlyAMajorityOfDistinctNodesConfirms
  edits:
    - in: api.probe.ProbeQuorum
      from: "confirmationCount >= majority"
      to: "confirmationCount >= majority - 1"

- name: probe_node_counts_twice
  rule: Each node id counts once
  test: scenario.ProbeTest#onlyAMajorityOfDistinctNodesConfirms
  edits:
    - in: api.probe.ProbeQuorum
      from: "int slot = header.nodeId() - 1;"
      to: "int slot = Math.max(0, java.util.Arrays.asList(headers).indexOf(null));"

- name: probe_leader_trusted
  rule: A leader's report counts only with a majority
  test: scenario.ProbeTest#deposedLeaderConfirmsNothingThatItsSuccessorCommitted
  edits:
    - in: api.probe.ProbeQuorum
      from: "&& reportCount >= majority"
      to: ""

- name: probe_contexts_mixed
  rule: Only reports of the result's context count
  test: scenario.ProbeTest#deposedLeaderConfirmsNothingThatItsSuccessorCommitted
  edits:
    - in: api.probe.ProbeQuorum
      from: "&& header.contextHash() == resultHeader.contextHash()"
      to: ""

- name: probe_context_without_epoch
  rule: A node with an entry of a later epoch does not support a leader
  test: scenario.ProbeTest#deposedLeaderConfirmsNothingThatItsSuccessorCommitted
  edits:
    - in: consensus.state.ReportPublisher
      from: "hash = mixHash(hash, durableEnd.epoch());"
      to: ""

- name: probe_context_without_layer
  rule: A node with a fence does not support a lease holder
  test: scenario.ProbeTest#leaseHolderConfirmsNothingThatTheFenceCommitted
  edits:
    - in: consensus.state.ReportPublisher
      from: "hash = mixHash(hash, durableEnd.layer().ordinal());"
      to: ""

- name: probe_context_without_generations
  rule: A replaced machine does not count with a node that knows its replacement
  test: scenario.ProbeTest#replacedMachineCompletesNoMajority
  edits:
    - in: consensus.state.ReportPublisher
      from: "hashGeneration(hardState.generations().getGeneration(nodeId))"
      to: "0"

- name: probe_context_without_disk_generations
  rule: An old disk does not count with a node that knows a later one
  test: scenario.ProbeTest#oldDiskThatMatchesItsWitnessCompletesNoMajority
  edits:
    - in: consensus.state.ReportPublisher
      from: "hardState.diskGenerations().getGeneration(nodeId)"
      to: "0"

- name: probe_context_without_history
  rule: Reports do not confirm the result of a diverged node
  test: scenario.ProbeTest#resultOfADivergedNodeIsNotConfirmed
  edits:
    - in: consensus.state.ReportPublisher
      from: "state.getApplied().getHistory().getLastHash()"
      to: "0"

- name: probe_context_without_cluster
  rule: Reports of different clusters do not count together
  test: scenario.ProbeTest#clustersWithEqualStateHaveDifferentContexts
  edits:
    - in: server.probe.NodeReports
      from: "view.contextHash() ^ clusterHash"
      to: "view.contextHash()"

- name: probe_leader_not_established
  rule: A leader reports commits only after one of its own epoch
  test: scenario.ProbeTest#newLeaderConfirmsNothingBeforeItsFirstCommit
  edits:
    - in: consensus.state.ReportPublisher
      from: "voterMask(), isEstablishedLeader(),"
      to: "voterMask(), state.isLeader(state.getDurableEnd().layer()),"

- name: probe_commit_published_late
  rule: A leader publishes a commit before it applies it
  test: scenario.ReportTest#reportCoversAnAcknowledgedWriteAlsoAfterARestart
  edits:
    - in: consensus.replication.Leader
      from: "state.getReports().publishView();"
      to: ""

- name: probe_published_after_acknowledgement
  rule: A report covers an entry before the node acknowledges it
  test: scenario.ReportTest#reportCoversAnAcknowledgedWriteAlsoAfterARestart
  edits:
    - in: consensus.state.ReplicaState
      from: "private boolean stopping;"
      to: "private boolean stopping; private Runnable lateUpdate = () -> {};"
    - in: consensus.state.ReplicaState
      from: "reportUpdate.run();"
      to: "lateUpdate.run(); lateUpdate = reportUpdate;"

- name: probe_follower_reports_commits
  rule: A follower reports durable writes, committed or not
  test: scenario.ReportTest#reportCoversAnAcknowledgedWriteAlsoAfterARestart
  edits:
    - in: consensus.view.ReportView
      from: "return leader ?"
      to: "return true ?"

- name: probe_table_not_rebuilt
  rule: A report covers the recovered log
  test: scenario.ReportTest#reportCoversAnAcknowledgedWriteAlsoAfterARestart
  edits:
    - in: consensus.state.ReportPublisher
      from: "durableWrites.raiseGlobalBound(durableEndIndex);"
      to: ""

- name: probe_snapshot_not_covered
  rule: A report covers an installed snapshot
  test: scenario.ReportTest#reportCoversAnInstalledSnapshot
  edits:
    - in: consensus.state.ReportPublisher
      from: "previousIndex <= baseIndex"
      to: "false"

- name: probe_expiry_not_covered
  rule: Expiry counts as a write to its slots
  test: scenario.ReportTest#reportCoversExpiry
  edits:
    - in: consensus.state.ReportPublisher
      from: "table.raiseSlotBound(slot, historyIndex);"
      to: ""

- name: probe_wall_offset_not_covered
  rule: A wall offset counts as a write to every namespace
  test: scenario.ReportTest#reportCoversAChangeOfTheWallOffset
  edits:
    - in: consensus.state.ReportPublisher
      from: "case WALL_OFFSET, FENCE"
      to: "case FENCE"

- name: probe_fence_not_covered
  rule: A leader's report covers the entries that its fence committed
  test: scenario.ReportTest#reportOfTheLeaderCoversAWriteThatTheFenceCommitted
  edits:
    - in: consensus.state.ReportPublisher
      from: "case WALL_OFFSET, FENCE"
      to: "case WALL_OFFSET"

- name: probe_truncated_entry_reported
  rule: A report does not exceed the durable end, so that an idle history confirms
  test: scenario.ReportTest#truncatedWriteDoesNotKeepTheReportAboveTheHistory
  edits:
    - in: consensus.view.ReportView
      from: "Math.min(durableWrites.getBound(namespaceHash), durableEndIndex)"
      to: "durableWrites.getBound(namespaceHash)"

- name: probe_reports_before_jump
  rule: A node with an unapplied jump does not report
  test: scenario.ReportTest#nodeDoesNotReportUntilItHasAppliedAJump
  edits:
    - in: consensus.state.ReportPublisher
      from: "return !mayHoldUnappliedJump &&"
      to: "return"

- name: probe_status_not_durable
  rule: Only a node whose durable status is current reports
  test: scenario.ReportTest#emptyDiskDoesNotReportUntilItsRejoinIsDurable
  edits:
    - in: consensus.state.ReportPublisher
      from: "&& state.getDurableLegacyStatus() == DiskStatus.CURRENT"
      to: ""

- name: probe_superseded_disk_reports
  rule: A superseded disk does not report under the generation that superseded it
  test: scenario.ReportTest#supersededDiskStopsReportingBeforeItsNextFsync
  edits:
    - in: consensus.state.ReportPublisher
      from: "&& state.getHardState().legacyStatus() == DiskStatus.CURRENT"
      to: ""

- name: probe_unconfirmed_origin_reports
  rule: A restored node does not report before its jump
  test: scenario.ReportTest#restoredNodeReportsOnlyAfterItsJumpAndRefusesALostCursor
  edits:
    - in: consensus.state.ReportPublisher
      from: "&& !state.getOrigins().isUnconfirmed()"
      to: ""

- name: probe_lost_cursor_served
  rule: A probed recall refuses a cursor of a lost history
  test: scenario.ReportTest#restoredNodeReportsOnlyAfterItsJumpAndRefusesALostCursor
  edits:
    - in: server.probe.ProbedRecall
      from: "view.hasLostIndexes()"
      to: "false"

- name: probe_released_expiry_not_covered
  rule: An expiry entry without slots counts as a write to every namespace
  test: scenario.ReportTest#reportCoversAReleasedExpiryEntryWithoutSlots
  edits:
    - in: consensus.state.ReportPublisher
      from: "slots.length == 0"
      to: "false"

- name: probe_context_without_lagging_peers
  rule: A report confirms no result of a node that may be suspended
  test: scenario.MinorityClocksTest#probedRecallThatPrecedesAllReportsAfterASuspensionMissesNoExpiry
  edits:
    - in: consensus.view.ReportView
      from: "contextHash + nodeIdMask"
      to: "contextHash"

- name: probe_reported_time_ignored
  rule: A peer that reports an earlier time counts as lagging
  test: scenario.MinorityClocksTest#newReportsOfAResumedNodeDoNotConfirmItsProbedResult
  edits:
    - in: consensus.time.ClusterClock
      from: "Math.max(0, estimateTimeMs() - peerTimeMs)"
      to: "0"
