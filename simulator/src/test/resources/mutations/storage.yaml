- name: release_leaves_no_legacy_position
  rule: A released WAL still shows how far the legacy log reached
  test: scenario.LostFileTest#missingFileAfterAnIdleCompactionIsDetectedOrHarmless(io.relaymem.api.cluster.Phase)
  edits:
    - in: consensus.snapshot.LogCompactor
      from: "recordLogEnd(Layer.LEGACY);"
      to: ""

- name: release_leaves_no_raft_position
  rule: A released WAL still shows how far the Raft log reached
  test: scenario.LostFileTest#olderFilesAfterAnIdleCompactionAreDetectedOrHarmless(io.relaymem.api.cluster.Phase)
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

- name: cluster_parameters_are_not_compared
  rule: A disk is used only under the node count, dimension and slots with which it was written
  test: disk.StorageRecoveryTest#changedClusterParametersStopTheNodeAndChangeNoFile(int, int, java.lang.String)
  edits:
    - in: storage.wal.WalReader
      from: "reader.requireSameParameters();"
      to: ""

- name: earlier_release_accepts_any_dimension
  rule: Without stored parameters, the replayed vectors must have the configured dimension
  test: disk.NodeCoreRestartTest#changedDimensionStopsANodeOfAnEarlierReleaseThatHasNoSnapshot
  edits:
    - in: storage.compat.UnparameterizedWal
      from: "target.requireMatchingDimension();"
      to: ""

- name: override_is_not_stored_with_the_quarantine
  rule: No later rejoin deletes the quarantine that an override left
  test: disk.StorageRecoveryTest#quarantineOfAnOverrideSurvivesALaterRejoin(boolean)
  edits:
    - in: storage.NodeStorage
      from: "context.submitWalTask(quarantine::markRetained);"
      to: ""

- name: leader_ignores_its_disk
  rule: A leader refuses writes while its WAL lags
  test: scenario.SlowWalTest#leaderRefusesWritesUntilItsDiskCatchesUp
  edits:
    - in: consensus.write.WriteRouter
      from: "|| freeWalBytes <= 0"
      to: ""

- name: fetch_ignores_the_disk
  rule: A fetch waits for the WAL
  test: scenario.SlowWalTest#fetchWaitsForTheCandidatesDisk
  edits:
    - in: consensus.election.LegacyFetch
      from: "context.ports().wal().getUnwrittenBytes()"
      to: "0"

- name: released_wal_without_snapshot
  rule: An earlier release's WAL without entries needs the snapshot that replaced them
  test: disk.NodeCoreRestartTest#emptyWalOfAnEarlierReleaseBesideASnapshotPartIsStale
  edits:
    - in: storage.compat.UnparameterizedWal
      from: "hadSnapshot && !target.hasLegacyEntries()"
      to: "false"
