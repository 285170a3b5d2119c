- name: release_leaves_no_legacy_position
  rule: A released WAL still shows how far the legacy log reached
  test: scenario.LostFileTest#missingFileAfterAnIdleCompactionIsDetectedOrHarmless(io.relaymem.consensus.view.Phase)
  edits:
    - in: consensus.snapshot.LogCompactor
      from: "recordLogEnd(Layer.LEGACY);"
      to: ""

- name: release_leaves_no_raft_position
  rule: A released WAL still shows how far the Raft log reached
  test: scenario.LostFileTest#olderFilesAfterAnIdleCompactionAreDetectedOrHarmless(io.relaymem.consensus.view.Phase)
  edits:
    - in: consensus.snapshot.LogCompactor
      from: "recordLogEnd(Layer.RAFT);"
      to: ""

- name: restored_wal_names_no_snapshot
  rule: The WAL of a restored disk starts at the backup's position
  test: scenario.RestoreTest#diskThatLosesItsSnapshotBeforeTheFirstStartIsStale(io.relaymem.consensus.log.Layer)
  edits:
    - in: storage.wal.WalWriter
      from: "if (logBase != null)"
      to: "if (false)"
