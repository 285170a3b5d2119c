- name: follower_stores_damaged_entry
  rule: A node verifies an entry before it appends it
  test: scenario.DamagedEntryTest#followerRefusesADamagedEntryAndGetsItAgain
  edits:
    - in: consensus.replication.LogMerger
      from: "!EntryFormat.isIntact(bytes, offset)"
      to: "false"

- name: checksum_omits_header
  rule: The checksum covers the header
  test: scenario.DamagedEntryTest#everyFlippedBitOfAnEntryIsFound
  edits:
    - in: consensus.log.EntryFormat
      from: "return (int) mixHash(hash, 0);"
      to: "return 0;"

- name: leader_repeats_damaged_entry
  rule: A leader verifies the entries that a follower has refused
  test: scenario.DamagedEntryTest#leaderStopsInsteadOfReplicatingADamagedEntry(int)
  edits:
    - in: consensus.replication.FollowerStream
      from: "var _ = log.getVerifiedBatch("
      to: "var _ = log.getBatch("

- name: fetch_source_repeats_damaged_entry
  rule: The source of a fetch verifies its entries
  test: scenario.DamagedEntryTest#sourceOfAFetchStopsAndSuppliesTheIntactEntryAfterItsRestart
  edits:
    - in: consensus.election.LegacyFetch
      from: "getVerifiedBatch"
      to: "getBatch"

- name: leader_stores_damaged_command
  rule: A leader verifies a command before its WAL gets it
  test: scenario.DamagedEntryTest#commandThatIsDamagedAfterParsingReachesNoLog(int)
  edits:
    - in: consensus.log.EntryLog
      from: "!EntryFormat.isIntact(chunk.buffer, offset)"
      to: "false"

- name: follower_forwards_damaged_command
  rule: A node verifies a command before it forwards it
  test: scenario.DamagedEntryTest#commandThatIsDamagedAfterParsingReachesNoLog(int)
  edits:
    - in: consensus.write.WriteForwarder
      from: "Checksums.requireIntact(write.submission.getCommand(), write.submission.getCommandChecksum());"
      to: ""

- name: recovery_loads_damaged_entry
  rule: A start verifies the entries of the WAL
  test: scenario.DamagedEntryTest#entryThatWasDamagedBeforeTheWalStoredItQuarantinesTheDisk
  edits:
    - in: consensus.recovery.RecoveredState
      from: "EntryFormat.requireIntact(entries, previous);"
      to: ""

- name: unmarked_leader_adds_checksums
  rule: At cluster version 1, entries have the layout of release 1da26b19
  test: scenario.ClusterUpgradeTest#entriesHaveAChecksumOnlyAfterTheMark
  edits:
    - in: consensus.replication.Leader
      from: "state.getHardState().diskVersion() >= CHECKSUM_VERSION"
      to: "true"

- name: damaged_epoch_matches
  rule: A follower verifies an entry before it takes it for one that it holds
  test: scenario.DamagedEntryTest#damagedEpochDoesNotMatchAConflictingEntry
  edits:
    - in: consensus.replication.LogMerger
      from: "&& EntryFormat.isIntact(bytes, offset)"
      to: ""
