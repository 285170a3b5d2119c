- name: one_way_link_counts_as_reachable
  rule: A peer that does not hear this node counts in none of its quorums
  test: scenario.HealthTest#nodeThatCannotSendServesNoRecalls
  edits:
    - in: consensus.state.PeerTable
      from: "&& getReport(nodeId).hasReceiverReport()"
      to: ""

- name: stalled_follower_is_healthy
  rule: A follower that the leader does not supply serves no recalls
  test: scenario.HealthTest#followerWithoutALinkToTheLeaderServesRecallsUntilItLags
  edits:
    - in: consensus.status.ViewPublisher
      from: "&& !peers.isReplicationStalled()"
      to: ""

- name: follower_stalls_without_a_leader
  rule: A lagging follower keeps serving while no node leads
  test: scenario.HealthTest#laggingFollowerServesRecallsWhileNoNodeLeads
  edits:
    - in: consensus.state.PeerTable
      from: "&& report.hasLeader()"
      to: ""

- name: lag_omits_pending_entries
  rule: The lag includes the entries that are being applied
  test: scenario.ApplyThreadsTest#lagIncludesTheEntriesThatAreBeingApplied
  edits:
    - in: consensus.status.ProgressReports
      from: "applied.getHistoryIndex()) + pendingEntryCount"
      to: "applied.getHistoryIndex())"
