# Each entry removes one rule of catching up from the WAL.

- name: deposed_leader_sends_stored_entries
  rule: Entries that were read from the WAL are sent only in the same leadership
  test: scenario.CatchUpTest#deposedLeaderDoesNotSendWhatItWasReading
  edits:
    - in: consensus.replication.StoredEntries
      from: "state.getLayer(layer).getRoleVersion() == roleVersion"
      to: "true"

- name: transfer_ends_without_log_in_memory
  rule: A download continues while the WAL holds the log after it
  test: scenario.CatchUpTest#downloadThatIsSlowerThanTheLogIsNotRepeated
  edits:
    - in: consensus.state.ReplicaState
      from: "context.ports().storedLog().getBaseIndex(layer)"
      to: "Long.MAX_VALUE"

- name: only_the_leader_retains
  rule: Every node retains the WAL for a lagging peer
  test: scenario.CatchUpTest#restartedNodeNeedsNoDownloadAlsoFromANewLeader
  edits:
    - in: consensus.snapshot.WalRetention
      from: "other == layer ?"
      to: "other == layer && state.isLeader(layer) ?"

- name: earlier_report_ends_retention
  rule: A report of a position that no node can continue does not end the retention
  test: scenario.CatchUpTest#earlierPositionInAReportDoesNotEndTheRetention
  edits:
    - in: consensus.snapshot.WalRetention
      from: "!state.canSupplyEntriesAfter(needed)"
      to: "false"

- name: download_from_another_node_retains_nothing
  rule: Every node retains the WAL for a peer that downloads another node's snapshot
  test: scenario.CatchUpTest#newLeaderContinuesADownloadOfAnEarlierSnapshot
  edits:
    - in: consensus.snapshot.WalRetention
      from: "peers.isReachable(nodeId, nowNanos)"
      to: "false"

- name: log_before_the_latest_snapshot_is_dropped
  rule: A large node retains the WAL since its previous snapshot
  test: scenario.CatchUpTest#newLeaderContinuesADownloadOfAnEarlierSnapshot
  edits:
    - in: consensus.snapshot.WalRetention
      from: "? previousPosition.index()"
      to: "? Long.MAX_VALUE"

- name: retention_without_progress
  rule: A peer without progress keeps no more log than a snapshot
  test: scenario.CatchUpTest#absentNodeKeepsNoMoreLogThanASnapshot
  edits:
    - in: consensus.snapshot.WalRetention
      from: "(hasProgress ||"
      to: "(true ||"

- name: leader_ignores_a_needed_download
  rule: A leader stays while a download that its quorum needs advances
  test: scenario.SlowDownloadTest#leaderStaysWhileTheDownloadThatItsQuorumNeedsAdvances
  edits:
    - in: consensus.replication.Leader
      from: "envelope.hasHint(Envelope.DOWNLOADING)"
      to: "false"

- name: leader_waits_for_a_stalled_download
  rule: A download without progress keeps no leader
  test: scenario.SlowDownloadTest#leaderStepsDownIfTheDownloadThatItsQuorumNeedsStalls
  edits:
    - in: consensus.snapshot.Snapshots
      from: "&& download.isAdvancing(nowNanos)"
      to: ""

- name: leader_waits_for_an_unneeded_download
  rule: A download keeps no leader if a peer reaches a quorum without it
  test: scenario.SlowDownloadTest#leaderStepsDownIfAFollowerReachesAQuorumWithoutTheDownload
  edits:
    - in: consensus.snapshot.DownloadHints
      from: "return quorum.hasCurrentMajority();"
      to: "return false;"
