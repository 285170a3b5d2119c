- name: differing_node_keeps_leading
  rule: A node whose digest a majority contradicts resigns
  test: scenario.QuarantineTest#differingLeaderResignsBothLayersAndIsNotElectedAgain
  edits:
    - in: consensus.Replica
      from: "enforceQuarantine();"
      to: ""

- name: differing_node_campaigns
  rule: A node whose digest a majority contradicts does not campaign
  test: scenario.QuarantineTest#differingLeaderResignsBothLayersAndIsNotElectedAgain
  edits:
    - in: consensus.state.ReplicaState
      from: "&& !isQuarantined()"
      to: ""

- name: differing_node_serves_recalls
  rule: A node whose digest a majority contradicts serves no recall
  test: scenario.QuarantineTest#nodeThatMissedTheReportsIsNotified
  edits:
    - in: consensus.read.ReadBarrier
      from: "|| state.isQuarantined()"
      to: ""

- name: differing_node_serves_waiting_recalls
  rule: A node whose digest a majority contradicts refuses the recalls that already wait
  test: scenario.QuarantineTest#waitingRecallIsRefused
  edits:
    - in: consensus.Replica
      from: "reads.refuseWaitingReads();"
      to: ""

- name: differing_node_serves_probed_recalls
  rule: A node whose digest a majority contradicts serves no probed recall
  test: scenario.QuarantineTest#nodeThatMissedTheReportsIsNotified
  edits:
    - in: consensus.state.ReportPublisher
      from: "&& !state.isQuarantined()"
      to: ""

- name: differing_node_returns_write_results
  rule: A node whose digest a majority contradicts returns no result of a write
  test: scenario.QuarantineTest#writeThatIsAppliedAfterTheVerdictGetsNoResult
  edits:
    - in: consensus.write.WriteRouter
      from: "state.isQuarantined()"
      to: "false"

- name: differing_node_sends_snapshots
  rule: A node whose digest a majority contradicts sends no snapshot
  test: scenario.QuarantineTest#downloadFromTheDifferingNodeEnds
  edits:
    - in: consensus.snapshot.ChunkServer
      from: "|| state.isQuarantined()"
      to: ""

- name: differing_node_is_fetch_source
  rule: A node whose digest a majority contradicts does not become the source of a fetch that may need its snapshot
  test: scenario.QuarantineTest#laggingCandidateFetchesFromAnIntactNode
  edits:
    - in: consensus.election.QuorumRound
      from: "!state.canSupplyLog(request.logEnd())"
      to: "false"
    - in: consensus.election.QuorumRound
      from: "state.isQuarantined()"
      to: "false"

- name: differing_node_supplies_entries
  rule: A candidate waits for the other nodes before it fetches entries from a node whose digest a majority contradicts
  test: scenario.QuarantineTest#laggingLeaseCandidatesWaitForAnIntactLog
  edits:
    - in: consensus.election.QuorumRound
      from: "return reply.quarantined()"
      to: "return false"

- name: differing_node_is_preferred_source
  rule: Of two equal logs, a candidate fetches the one of the node that is not quarantined
  test: scenario.QuarantineTest#candidatePrefersTheIntactOneOfTwoEqualLogs
  edits:
    - in: consensus.election.QuorumRound
      from: "|| replacesQuarantinedSource"
      to: ""

- name: differing_node_is_not_notified
  rule: A node whose digest a majority contradicts learns of its verdict from its peers
  test: scenario.QuarantineTest#nodeThatMissedTheReportsIsNotified
  edits:
    - in: consensus.Replica
      from: "digests.notifyDifferingNodes();"
      to: ""

- name: differing_node_is_cleared_by_a_dispute
  rule: A node whose digest a majority contradicts is cleared only by a majority digest
  test: scenario.QuarantineTest#checkWithoutAMajorityDigestStartsAndEndsNoQuarantine
  edits:
    - in: consensus.handoff.StateQuarantine
      from: "verdict.result() == Result.EQUAL"
      to: "!isDifferent"
