- name: snapshot_after_a_peers_compaction_is_incremental
  rule: A snapshot that a compacted node can download holds no data that it has erased
  test: scenario.CompactionTest#downloadFromAnUncompactedPeerDoesNotStoreErasedTextAgain(boolean)
  edits:
    - in: consensus.snapshot.Snapshots
      from: "|| isFullSnapshotRequired"
      to: ""
