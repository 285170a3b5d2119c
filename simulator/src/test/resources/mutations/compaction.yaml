- name: snapshot_after_a_peers_compaction_is_incremental
  rule: A snapshot that a compacted node can download holds no data that it has erased
  test: scenario.CompactionTest#downloadFromAnUncompactedPeerDoesNotStoreErasedTextAgain(boolean)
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
