- name: unverified_quorum_omits_a_node
  rule: A quorum without a current majority needs all nodes
  test: scenario.OldDiskTest#twoOldDisksDoNotCommitForADeposedLeader
  edits:
    - in: consensus.state.Quorum
      from: "Integer.bitCount(presentNodes) == nodeCount &&"
      to: ""

- name: waiting_unverified_node_counts_as_present
  rule: Only a stale disk counts in a round without its log
  test: scenario.OldDiskTest#twoOldDisksElectNoRaftLeaderWithoutTheIntactNode
  edits:
    - in: consensus.state.ReplicaState
      from: "return hardState.getStatus(layer) == DiskStatus.STALE;"
      to: "return getStatus(layer) == DiskStatus.STALE;"

- name: presence_needs_a_matching_log
  rule: A stale node counts as present while it downloads
  test: scenario.AbsentNodeTest#replacementCompletesTheQuorumBeforeItsDownloadEnds
  edits:
    - in: consensus.replication.Leader
      from: "acknowledgements.addPresence(envelope.sender(), rejoinToken, reply.sentNanos(), context.getNowNanos());"
      to: ""

- name: unverified_acknowledgement_precedes_a_new_process
  rule: An unverified node's acknowledgement counts only for a request that follows the first answer of every process
  test: scenario.DeposedLeaderTest#leaderThatMissedItsReplacementCommitsNothing
  edits:
    - in: consensus.replication.Acknowledgements
      from: "acknowledgement.sentNanos - stableSinceNanos > 0 &&"
      to: ""
