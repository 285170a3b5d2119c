- name: recall_ignores_pending_write
  rule: A recall waits for the submitted writes of its slot
  test: scenario.ApplyThreadsTest#recallWaitsOnlyForTheWritesOfItsSlot
  edits:
    - in: engine.EntryDispatcher
      from: "lastChangeIndexes[slot] = submittedIndex;"
      to: ""

- name: recall_ignores_pending_expiry
  rule: A recall waits for the submitted expiry of its slot
  test: scenario.ApplyThreadsTest#recallWaitsForAnExpiryThatIsNotYetOverdue
  edits:
    - in: engine.EntryDispatcher
      from: "lastChangeIndexes[expiredSlot] = submittedIndex;"
      to: ""

- name: partition_reports_submitted_index
  rule: A partition's index stays below its first pending task
  test: scenario.ApplyThreadsTest#recallWaitsOnlyForTheWritesOfItsSlot
  edits:
    - in: engine.PartitionApplier
      from: "firstTask == null ? publishedIndex : firstTask.previousIndex"
      to: "publishedIndex"

- name: recall_ignores_partition_index
  rule: A recall waits until its partition has reached min_index
  test: scenario.ApplyThreadsTest#recallWaitsUntilItsPartitionReachesMinIndex
  edits:
    - in: consensus.apply.SlotReads
      from: "Math.max(getMinIndex(),"
      to: "Math.max(0,"
    - in: engine.RecallExecutor
      from: "if (index < minIndex)"
      to: "if (false)"

- name: listing_ignores_pending_entries
  rule: A namespace listing waits for all partitions
  test: scenario.ApplyThreadsTest#namespaceListingWaitsForAllPartitions
  edits:
    - in: consensus.apply.SlotReads
      from: "state.getApplied().getClientIndex()"
      to: "0"

- name: committed_write_has_no_deadline
  rule: A committed write that is not applied is answered at its deadline
  test: scenario.ApplyThreadsTest#slowApplyingCausesNoElectionAndEndsWritesAtTheirDeadline
  edits:
    - in: consensus.write.WriteRouter
      from: "write.isAnswered || abandonIfPastDeadline(write, nowNanos)"
      to: "write.isAnswered"

- name: pending_growth_is_not_counted
  rule: A write runs in parallel only if no limit can refuse it
  test: scenario.ApplyThreadsTest#maxMemoryRefusesTheSameWritesOnAllNodes
  edits:
    - in: engine.UsageBound
      from: "Command.computeMaxGrowthBytes(task.getCommandLength()) +"
      to: ""
    - in: engine.UsageBound
      from: "Overhead.computeMaxGrowthBytes(Command.computeMaxMutationCount(task.getCommandLength()))"
      to: "0"

- name: serial_write_overtakes
  rule: A write near a limit waits for all earlier tasks
  test: scenario.ApplyThreadsTest#maxMemoryRefusesTheSameWritesOnAllNodes
  edits:
    - in: engine.EntryDispatcher
      from: "task.isSerial ? taskCount : serialTaskCount"
      to: "0"

- name: digest_of_partitions_in_progress
  rule: A digest check waits for all partitions
  test: scenario.ApplyThreadsTest#digestCheckWaitsForAllPartitions
  edits:
    - in: consensus.apply.Applier
      from: "SETTINGS_CHANGE, DIGEST_CHECK -> true"
      to: "SETTINGS_CHANGE -> true"
    - in: engine.MemoryEngine
      from: "if (getPendingBytes() > 0)"
      to: "if (false)"

- name: snapshot_of_partitions_in_progress
  rule: A snapshot waits for all partitions
  test: scenario.ApplyThreadsTest#snapshotWaitsForAllPartitions
  edits:
    - in: consensus.snapshot.Snapshots
      from: "idleActions.runWhenIdle(() -> createSnapshot(compaction.needsSnapshot()));"
      to: "createSnapshot(compaction.needsSnapshot());"
    - in: engine.MemoryEngine
      from: "if (getPendingBytes() > 0)"
      to: "if (false)"

- name: snapshot_replaces_pending_entries
  rule: A downloaded snapshot is adopted only after the pending entries
  test: scenario.ApplyThreadsTest#downloadedSnapshotIsLoadedOnlyAfterThePendingEntries
  edits:
    - in: consensus.snapshot.Snapshots
      from: "idleActions.runWhenIdle(() -> commitDownload(snapshot))"
      to: "commitDownload(snapshot)"

- name: partial_forget_is_visible
  rule: No recall sees a part of a forget by filter
  test: scenario.ApplyThreadsTest#longForgetByFilterIsAtomicAndPrecedesLaterWritesOfItsSlot
  edits:
    - in: engine.RecallExecutor
      from: "shard.isIncomplete(namespace)"
      to: "false"

- name: slot_passes_its_unfinished_write
  rule: A slot's index stays below its unfinished forget by filter
  test: scenario.ApplyThreadsTest#longForgetByFilterIsAtomicAndPrecedesLaterWritesOfItsSlot
  edits:
    - in: engine.PartitionApplier
      from: "unfinished.slot == slot"
      to: "false"

- name: preliminary_count_stays
  rule: A repeat of a long forget by filter returns its final count
  test: scenario.ApplyThreadsTest#longForgetByFilterIsAtomicAndPrecedesLaterWritesOfItsSlot
  edits:
    - in: engine.store.RequestIdPartition
      from: "if (entry != NULL)"
      to: "if (false)"

- name: write_overtakes_in_its_slot
  rule: Only writes of other slots overtake a forget by filter
  test: scenario.ApplyThreadsTest#longForgetByFilterIsAtomicAndPrecedesLaterWritesOfItsSlot
  edits:
    - in: engine.WriteTask
      from: "slot != otherSlot &&"
      to: ""

- name: listing_mixes_indexes
  rule: A namespace listing undoes the changes of partitions that are ahead
  test: scenario.ApplyThreadsTest#namespaceListingOmitsWhatOnlySomePartitionsHaveApplied
  edits:
    - in: engine.store.NamespaceChanges
      from: "retainedChanges.forEach(listener);"
      to: ""
