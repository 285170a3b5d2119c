# Each entry removes one rule of exclusion; see journal/exclusion.md.

- name: no_recovery_quorum
  rule: The included voters verify a rebooted disk
  test: scenario.ExclusionTest#zoneRebootsWithOldDisksBesideADeadNode
  edits:
    - in: consensus.state.Quorum
      from: "|| isRecoveryQuorum()"
      to: ""

- name: quorum_misses_two_included_nodes
  rule: A quorum of current nodes misses at most one included voter
  test: scenario.ExclusionTest#quorumMissesAtMostOneIncludedNode
  edits:
    - in: consensus.state.Quorum
      from: "&& meetsEveryRecoveryQuorum()"
      to: ""

- name: recovery_with_one_current_node
  rule: A recovery quorum has two current nodes
  test: scenario.ExclusionTest#recoveryNeedsTwoCurrentNodes
  edits:
    - in: consensus.state.Quorum
      from: ">= RECOVERY_CURRENT_COUNT"
      to: ">= 1"

- name: recovery_counts_presence
  rule: Every node of a recovery quorum holds its promise
  test: scenario.ExclusionTest#twoCurrentNodesCommitNothingWithoutAThirdCopy
  edits:
    - in: consensus.state.Quorum
      from: "& ~qualifiedNodes"
      to: "& ~presentNodes"

- name: recovery_without_an_included_node
  rule: A recovery quorum has all included voters
  test: scenario.ExclusionTest#oldCopyAndANodeThatWasCutOffLoseNoWrite
  edits:
    - in: consensus.state.Quorum
      from: "(membership.getIncludedMask() & ~qualifiedNodes) == 0"
      to: "Integer.bitCount(membership.getIncludedMask() & qualifiedNodes) >= 3"

- name: replies_omit_the_exclusion
  rule: Barrier replies and reports count only with an equal exclusion
  test: scenario.ExclusionTest#oldCopyAndNodesWithoutTheExclusionConfirmNoRecall
  edits:
    - in: consensus.state.ReplicaState
      from: "| (durableMembership.exclusion().nodeMask() << Byte.SIZE)"
      to: ""

- name: excluded_node_counts_in_a_barrier
  rule: An excluded voter counts in no barrier
  test: scenario.ExclusionTest#oldCopyAndNodesThatHoldTheirExclusionConfirmNoRecall
  edits:
    - in: consensus.read.BarrierVoters
      from: "&& !membership.isExcluded(nodeId)"
      to: ""

- name: excluded_node_reports
  rule: An excluded voter does not report
  test: scenario.ExclusionTest#oldCopyAndNodesThatHoldTheirExclusionConfirmNoRecall
  edits:
    - in: consensus.state.ReportPublisher
      from: "&& !state.getDurableMembership().isExcluded(state.getContext().getNodeId())"
      to: ""

- name: recovery_before_the_exclusion_commits
  rule: A recovery quorum is allowed only after the commit of its exclusion
  test: scenario.ExclusionTest#recoveryWaitsForTheCommitOfTheExclusion
  edits:
    - in: consensus.state.Quorum
      from: "membership.exclusion().allowsRecovery()"
      to: "membership.exclusion().nodeMask() != 0"

- name: exclusion_ends_with_its_recovery
  rule: The end of the recovery quorum commits before the exclusion changes
  test: scenario.ExclusionTest#recoveryEndsBeforeTheExclusion
  edits:
    - in: consensus.view.Exclusion
      from: "allowsRecovery ? nodeMask : targetMask"
      to: "targetMask"

- name: voters_change_beside_a_recovery_quorum
  rule: The end of the recovery quorum commits before the voters change
  test: scenario.ExclusionTest#recoveryEndsBeforeAChangeOfTheVoters
  edits:
    - in: consensus.membership.MembershipProposer
      from: "state.getMembership().exclusion().allowsRecovery()"
      to: "false"

- name: excluded_leader_counts_unverified_nodes
  rule: An excluded leader commits only with current nodes
  test: scenario.ExclusionTest#excludedLeaderCountsNoUnverifiedNodeAndYields
  edits:
    - in: consensus.replication.Acknowledgements
      from: "context.getMembership().isExcluded(context.getNodeId())"
      to: "false"

- name: excluded_node_campaigns_first
  rule: An excluded voter campaigns last, or it would be elected again and again
  test: scenario.ExclusionTest#excludedLeaderCountsNoUnverifiedNodeAndYields
  edits:
    - in: consensus.raft.VoteRules
      from: "state.getMembership().isExcluded(state.getContext().getNodeId())"
      to: "false"

- name: snapshot_omits_the_exclusion
  rule: A snapshot holds the exclusion
  test: scenario.ExclusionTest#snapshotHoldsTheExclusion
  edits:
    - in: consensus.view.Membership
      from: "&& exclusion.revision() == 0"
      to: ""

- name: exclusion_among_any_voters
  rule: Only five voters exclude a node
  test: scenario.ExclusionTest#onlyFiveVotersExcludeANode
  edits:
    - in: consensus.membership.MembershipProposer
      from: "&& membership.countVoters() == Exclusion.VOTER_COUNT"
      to: ""
