- name: snapshot_after_a_peers_compaction_is_incremental
  rule: A snapshot that a compacted node can download holds no data that it has erased
  test: scenario.CompactionTest#downloadThatAQuorumNeedsAfterARequestedCompactionStoresNoErasedText
  edits:
    - in: consensus.snapshot.Snapshots
      from: "|| isFullSnapshotRequired"
      to: ""

- name: retry_is_appended_whole
  rule: The entry of a retry holds no data
  test: scenario.CompactionTest#retryDoesNotStoreErasedTextAgain
  edits:
    - in: consensus.replication.Leader
      from: "context.ports().stateMachine().stripRepeatedCommand(write.getCommand())"
      to: "write.getCommand()"

- name: offer_ignores_erased_index
  rule: A leader compacts before it offers a snapshot to a node that has erased more
  test: scenario.CompactionTest#downloadAfterALocalCompactionDoesNotStoreErasedTextAgain
  edits:
    - in: consensus.snapshot.Snapshots
      from: "erasedIndex > getErasedIndex()"
      to: "false"

- name: erased_index_is_volatile
  rule: A node keeps its erased index across a restart
  test: scenario.CompactionTest#restartedNodeStillDownloadsNoErasedText
  edits:
    - in: consensus.snapshot.FileCompaction
      from: "store.getStoredErasedIndex()"
      to: "0"

- name: quorum_waits_for_compaction
  rule: A download that a quorum needs waits for no compaction
  test: scenario.CompactionTest#downloadThatAQuorumNeedsDoesNotWaitAndIsFollowedByACompaction
  edits:
    - in: consensus.replication.Leader
      from: "hasCurrentQuorum ? envelope.erasedIndex() : 0"
      to: "envelope.erasedIndex()"

- name: returned_text_stays
  rule: A node compacts after a download that returned erased data
  test: scenario.CompactionTest#downloadThatAQuorumNeedsDoesNotWaitAndIsFollowedByACompaction
  edits:
    - in: consensus.snapshot.Snapshots
      from: "compaction.onSnapshotInstalled(sourceErasedIndex);"
      to: ""
