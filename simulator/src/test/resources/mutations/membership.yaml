# Each entry removes one rule of membership changes; see journal/membership.md.

- name: learner_counts_in_a_quorum
  rule: Only voters count in a commit
  test: scenario.MembershipTest#learnerCountsInNoQuorum
  edits:
    - in: consensus.state.Quorum
      from: "!membership.isVoter(nodeId)"
      to: "false"

- name: learner_counts_in_a_barrier
  rule: Only voters count in a barrier
  test: scenario.MembershipTest#learnerCountsInNoQuorum
  edits:
    - in: consensus.read.BarrierVoters
      from: "membership.isVoter(nodeId) &&"
      to: ""
    - in: consensus.read.BarrierRounds
      from: "& state.getDurableMembership().voterMask()"
      to: "& (state.getMembership().voterMask() | state.getMembership().learnerMask())"

- name: learner_reports
  rule: Only a voter of its latest durable membership reports
  test: scenario.MembershipTest#learnerNeitherReportsNorCampaigns
  edits:
    - in: consensus.state.ReportPublisher
      from: "&& state.getDurableMembership().isVoter(state.getContext().getNodeId())"
      to: ""

- name: learner_campaigns
  rule: Only a voter campaigns
  test: scenario.MembershipTest#learnerNeitherReportsNorCampaigns
  edits:
    - in: consensus.election.Election
      from: "&& context.getMembership().isVoter(context.getNodeId())"
      to: ""

- name: stale_learner_is_promoted
  rule: A learner is promoted only once it is current
  test: scenario.MembershipTest#learnerIsPromotedOnlyOnceItIsCurrent
  edits:
    - in: consensus.replication.Leader
      from: "return latest.status() == DiskStatus.CURRENT &&"
      to: "return"

- name: two_uncommitted_changes
  rule: A change waits until the previous one is committed
  test: scenario.MembershipTest#secondChangeWaitsForTheFirstToCommit
  edits:
    - in: consensus.membership.MembershipProposer
      from: "&& applied.getMembership().equals(state.getMembership())"
      to: ""

- name: change_before_a_commit_in_the_term
  rule: A change waits for a commit in the leader's term
  test: scenario.MembershipTest#changeWaitsForACommitInTheLeadersTerm
  edits:
    - in: consensus.membership.MembershipProposer
      from: "leader.isEstablished()"
      to: "state.isLeader(Layer.RAFT)"

- name: change_counts_when_applied
  rule: A change counts from when it is appended
  test: scenario.MembershipTest#changeCountsFromItsAppendUntilItsTruncation
  edits:
    - in: consensus.state.ReplicaState
      from: "index == 0 ? applied.getMembership()"
      to: "true ? applied.getMembership()"

- name: truncated_change_counts
  rule: A truncated change no longer counts
  test: scenario.MembershipTest#changeCountsFromItsAppendUntilItsTruncation
  edits:
    - in: consensus.state.ReplicaState
      from: "index == 0 ? applied.getMembership()"
      to: "index == 0 ? membership"

- name: barrier_mixes_memberships
  rule: Barrier replies count only with equal voters
  test: scenario.MembershipTest#majorityOfAnEarlierMembershipConfirmsNoRecall
  edits:
    - in: consensus.read.BarrierVoters
      from: "&& reply.voterMask() == reportedMask"
      to: ""

- name: reports_mix_memberships
  rule: Reports count only with equal voters
  test: scenario.MembershipTest#majorityOfAnEarlierMembershipConfirmsNoRecall
  edits:
    - in: consensus.state.ReportPublisher
      from: "Membership membership = state.getDurableMembership();"
      to: "Membership membership = state.getContext().config().getInitialMembership();"
    - in: consensus.state.ReportPublisher
      from: "(long) state.getReportedVoterMask() << Integer.SIZE"
      to: "0"

- name: snapshot_lacks_the_membership
  rule: A snapshot holds the membership
  test: scenario.MembershipTest#snapshotHoldsTheMembershipAndARestoreResetsIt
  edits:
    - in: consensus.state.AppliedState
      from: "Objects.requireNonNullElse(snapshot.membership(), membership)"
      to: "Objects.requireNonNull(membership)"

- name: removed_machine_keeps_its_generation
  rule: A removal supersedes the machine
  test: scenario.MembershipTest#leaderResignsBeforeItsRemovalAndThenStops
  edits:
    - in: consensus.apply.Applier
      from: "replacements.mergeGenerations(change.generations());"
      to: ""

- name: leader_removes_itself
  rule: A leader resigns instead of appending its own removal
  test: scenario.MembershipTest#leaderResignsBeforeItsRemovalAndThenStops
  edits:
    - in: consensus.membership.MembershipProposer
      from: "next.isVoter(state.getContext().getNodeId())"
      to: "true"

- name: change_of_any_revision
  rule: A change applies only to the membership from which it was derived
  test: scenario.MembershipTest#lateRequestDoesNotUndoLaterChanges
  edits:
    - in: consensus.membership.MembershipProposer
      from: "|| next.revision() != state.getMembership().revision() + 1"
      to: ""

- name: command_skips_the_barrier
  rule: A command is judged only after a barrier
  test: scenario.MembershipTest#laggingNodeDoesNotAnswerFromItsOwnMembership
  edits:
    - in: consensus.membership.MembershipRequests
      from: "barrier.accept(added);"
      to: "added.allow();"

- name: change_without_a_majority
  rule: The new voters must have a current majority
  test: scenario.MembershipTest#removalThatWouldLeaveNoMajorityIsRefused
  edits:
    - in: consensus.membership.MembershipProposer
      from: "|| !leader.hasCurrentMajority(next)"
      to: ""

- name: change_before_the_fence
  rule: The membership is fixed until the fence
  test: scenario.MembershipTest#membershipIsFixedBeforeTheFence
  edits:
    - in: consensus.membership.MembershipProposer
      from: "&& applied.hasFence()"
      to: ""

- name: change_at_the_first_version
  rule: The membership is fixed at cluster version 1
  test: scenario.MembershipTest#membershipIsFixedAtTheFirstClusterVersion
  edits:
    - in: consensus.membership.MembershipProposer
      from: "&& applied.getClusterVersion() >= MIN_CLUSTER_VERSION"
      to: ""

- name: even_count_needs_only_a_majority_of_disks
  rule: A quorum of all voters needs a majority plus one that are not stale, also for an even count
  test: scenario.MembershipTest#oldAndEmptyDiskHideNoWriteOfTheNextMembership
  edits:
    - in: consensus.state.Quorum
      from: "membership.getMajority() + 1"
      to: "membership.countVoters() - membership.getMajority() + 2"
