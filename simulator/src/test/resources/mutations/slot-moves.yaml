- name: write_to_sealed_slot
  rule: A write is applied only to an owned slot
  test: scenario.SlotMoveTest#neitherClusterServesASealedSlot
  edits:
    - in: engine.EntryDispatcher
      from: "task.isSlotOwned = state.getSlots().getTable().isOwned(slot);"
      to: ""

- name: recall_of_sealed_slot
  rule: A recall checks the slot table with its result
  test: scenario.SlotMoveTest#neitherClusterServesASealedSlot
  edits:
    - in: engine.move.SlotTable
      from: "if (!isServed(slot, index)) {"
      to: "if (false) {"

- name: listing_of_imported_slot
  rule: A listing omits the slots that are not owned
  test: scenario.SlotMoveTest#neitherClusterServesASealedSlot
  edits:
    - in: engine.query.NamespaceListing
      from: "page.setSlotFilter(slots::isOwned);"
      to: ""

- name: listing_without_sealed_slot
  rule: A listing is refused while a slot is sealed
  test: scenario.SlotMoveTest#neitherClusterServesASealedSlot
  edits:
    - in: engine.move.SlotTable
      from: "|| (outgoing != null && outgoing.seal() != null)"
      to: ""

- name: seal_with_ordinary_key
  rule: The seal's entry names all namespaces
  test: scenario.SlotMoveTest#followerThatHasNotAppliedTheSealAnswersNoRecall
  edits:
    - in: server.move.MoveContext
      from: "endsOwnership ? ReadSubmission.ALL_NAMESPACES : UNRELATED_KEY"
      to: "UNRELATED_KEY"

- name: barrier_ignores_slot_seal
  rule: A barrier waits for a write to all namespaces
  test: scenario.SlotMoveTest#followerThatHasNotAppliedTheSealAnswersNoRecall
  edits:
    - in: consensus.log.RecentWrites
      from: "key == ReadSubmission.ALL_NAMESPACES"
      to: "false"

- name: report_ignores_slot_seal
  rule: A report covers a write to all namespaces
  test: scenario.SlotMoveTest#reportsConfirmNoResultFromBeforeTheSeal
  edits:
    - in: consensus.state.ReportPublisher
      from: "entry.getKey() == ReadSubmission.ALL_NAMESPACES"
      to: "false"

- name: source_resumes_after_its_fence
  rule: A source that has sent a fence resumes only after the abort
  test: scenario.SlotMoveTest#sourceStaysSealedUntilItLearnsOfTheFence
  edits:
    - in: server.move.MoveAttempt
      from: "EntryPosition seal) { maySendFence = true;"
      to: "EntryPosition seal) {"

- name: new_leader_resumes_unasked
  rule: A new leader asks the target about an earlier leader's seal
  test: scenario.SlotMoveTest#newLeaderReleasesASlotThatTheTargetHasPassedOn
  edits:
    - in: server.move.MoveAttempt
      from: "private boolean maySendFence = true;"
      to: "private boolean maySendFence;"

- name: resume_ends_any_seal
  rule: Only a resume that excludes the fence ends a seal
  test: scenario.SlotMoveTest#delayedResumeOfAnEarlierLeaderDoesNotEndTheSeal
  edits:
    - in: engine.move.MoveRules
      from: "|| (record.seal() != null && !command.isFenceExcluded())"
      to: ""

- name: abort_after_slot_fence
  rule: A target that has fenced refuses the abort
  test: scenario.SlotMoveTest#sourceStaysSealedUntilItLearnsOfTheFence
  edits:
    - in: engine.move.SlotTable
      from: "|| (entry.version() == move.version() && entry.state() == SlotState.OWNED)"
      to: ""

- name: abort_after_next_move
  rule: A target that has passed the slots on refuses the abort
  test: scenario.SlotMoveTest#newLeaderReleasesASlotThatTheTargetHasPassedOn
  edits:
    - in: engine.move.SlotTable
      from: "entry.version() > move.version() ||"
      to: ""

- name: abort_keeps_import
  rule: An abort excludes a later fence
  test: scenario.SlotMoveTest#fenceThatArrivesAfterTheAbortHasNoEffect
  edits:
    - in: engine.move.MoveRules
      from: "if (record != null) { discardImport(record);"
      to: "if (record != null) {"

- name: begin_of_old_version
  rule: An import needs a higher version than the slots have had
  test: scenario.SlotMoveTest#repeatedCommandsOfAnEarlierMoveHaveNoEffect
  edits:
    - in: engine.move.MoveRules
      from: "entry -> entry.version() < move.version())"
      to: "_ -> true)"

- name: chunk_applied_twice
  rule: A chunk is applied only in its turn
  test: scenario.SlotMoveTest#repeatedChunkDoesNotUndoALaterOne
  edits:
    - in: engine.move.MoveRules
      from: "if (chunk.sequence() != chunkCount) {"
      to: "if (chunk.sequence() > chunkCount) {"

- name: last_round_before_seal
  rule: The last round reads a state that includes the seal
  test: scenario.SlotMoveTest#exportWaitsUntilTheEntriesBeforeTheSealAreApplied
  edits:
    - in: engine.SlotReader
      from: "partitions.getState().getAppliedIndex() < minIndex"
      to: "false"

- name: no_last_round
  rule: A round follows the seal
  test: scenario.SlotMoveTest#lastRoundWaitsForTheWritesBeforeTheSeal
  edits:
    - in: server.move.MoveAttempt
      from: "running.runRound(seal.index(), () -> sendFence(running, seal));"
      to: "sendFence(running, seal);"

- name: fence_below_source_epoch
  rule: The target's epoch continues above the source's
  test: scenario.SlotMoveTest#movedSlotKeepsItsMemoriesAndResultsAndLeavesNothingBehind
  edits:
    - in: server.move.MoveReceiver
      from: "Math.clamp(epoch + EPOCH_HEADROOM, 0, IndexJump.LIMIT - 1)"
      to: "0"
    - in: engine.move.MoveRules
      from: "|| position.epoch() <= seal.epoch()"
      to: ""

- name: fence_below_source_index
  rule: The target's index continues above the source's
  test: scenario.SlotMoveTest#movedSlotKeepsItsMemoriesAndResultsAndLeavesNothingBehind
  edits:
    - in: server.move.MoveReceiver
      from: "Math.clamp(index + INDEX_HEADROOM, 0, IndexJump.LIMIT - 1)"
      to: "0"
    - in: engine.move.MoveRules
      from: "position.index() <= seal.index() ||"
      to: ""
    - in: engine.move.MoveRules
      from: "position.index() <= chunk.sourceIndex()"
      to: "false"

- name: copy_misses_deletion
  rule: The copy follows deletions
  test: scenario.SlotMoveTest#changesDuringTheCopyReachTheTarget
  edits:
    - in: engine.store.MemoryStore
      from: "listener.onRecordDeleted(namespace, record);"
      to: ""

- name: copy_misses_addition
  rule: The copy follows writes
  test: scenario.SlotMoveTest#changesDuringTheCopyReachTheTarget
  edits:
    - in: engine.store.MemoryStore
      from: "listener.onRecordAdded(namespace, record);"
      to: ""

- name: results_stay_behind
  rule: Results move with their slot
  test: scenario.SlotMoveTest#movedSlotKeepsItsMemoriesAndResultsAndLeavesNothingBehind
  edits:
    - in: engine.store.RequestIdImport
      from: "addResult(key, fields.getInt(), entry);"
      to: "{}"

- name: fingerprints_stay_behind
  rule: Fingerprints move with their slot
  test: scenario.SlotMoveTest#evictedRequestIdsAreRefusedByTheTarget
  edits:
    - in: engine.store.RequestIdImport
      from: "addFingerprint(key);"
      to: "{}"

- name: intervals_stay_behind
  rule: Evicted intervals move with their slot
  test: scenario.SlotMoveTest#evictedRequestIdsAreRefusedByTheTarget
  edits:
    - in: engine.store.RequestIdExport
      from: "if (needsIntervals) {"
      to: "if (false) {"

- name: fence_before_source_time
  rule: The fence waits for the source's time
  test: scenario.SlotMoveTest#memoryThatTheSourceHasExpiredDoesNotReturnAtATargetWhoseClockIsBehind
  edits:
    - in: engine.move.MoveRules
      from: "fence.hasExpiringMemories()"
      to: "false"

- name: expiry_not_converted
  rule: Expiry times are converted to the target's time
  test: scenario.SlotMoveTest#expiryTimesSurviveDifferentWallOffsets
  edits:
    - in: engine.store.NamespaceImport
      from: "MemoryRecord.shiftExpiry(record, timeShiftMs);"
      to: ""

- name: move_between_different_clocks
  rule: A move begins only if the wall clocks agree
  test: scenario.SlotMoveTest#expiryTimesSurviveDifferentWallOffsets
  edits:
    - in: engine.move.MoveRules
      from: "> command.clockToleranceMs()"
      to: "< 0"

- name: delta_omits_imports
  rule: A delta includes imported records, whatever their versions
  test: scenario.SlotMoveTest#targetRestartsFromTheSnapshotsThatItTookDuringTheCopy
  edits:
    - in: engine.store.MemoryStore
      from: "importedRecords.addKey(namespace, firstKey);"
      to: ""

- name: snapshot_includes_later_imports
  rule: A snapshot omits the records that were imported after its index
  test: scenario.SlotMoveTest#targetRestartsFromTheSnapshotsThatItTookDuringTheCopy
  edits:
    - in: engine.store.Pin
      from: "endKey = key;"
      to: ""

- name: purge_ended_early
  rule: The end of a purge covers only the slots that it scanned
  test: scenario.SlotMoveTest#delayedEndOfAnEarlierPurgeDoesNotEndALaterOne
  edits:
    - in: engine.move.MoveRules
      from: "&& entry.sinceIndex() <= scanIndex"
      to: ""

- name: source_keeps_moved_memories
  rule: The source deletes the moved namespaces
  test: scenario.SlotMoveTest#movedSlotKeepsItsMemoriesAndResultsAndLeavesNothingBehind
  edits:
    - in: server.move.SlotPurge
      from: "if (names.isEmpty()) {"
      to: "if (true) {"

- name: snapshot_omits_moved_evicted_ids
  rule: A snapshot holds the evicted ids that a move has brought
  test: scenario.SlotMoveTest#snapshotKeepsEvictedIdsOfAPartitionWithoutResults
  edits:
    - in: engine.store.RequestIdTable
      from: "|| partitions[i].getEvictedDigest() != 0"
      to: ""

- name: move_to_retired_cluster
  rule: A retired cluster begins no import
  test: scenario.SlotMoveTest#retiredClusterTakesNoSlots
  edits:
    - in: engine.move.MoveRules
      from: "case Begin _ when isRetired -> MoveStatus.RETIRED;"
      to: ""

- name: retirement_with_slots
  rule: A cluster that owns or imports a slot does not retire
  test: scenario.SlotMoveTest#clusterThatImportsOrOwnsASlotDoesNotRetire
  edits:
    - in: engine.move.MoveRules
      from: "if (!usedSlots.isEmpty()) {"
      to: "if (false) {"

- name: listing_before_the_release_is_applied
  rule: A listing is refused at every index at which a slot is sealed
  test: scenario.SlotMoveTest#followerThatHasSubmittedButNotAppliedTheReleaseAnswersNoListing
  edits:
    - in: engine.move.MoveRules
      from: "changeOwnership(record.move().slots(), entry -> entry.withOwner(target)"
      to: "changeEntries(record.move().slots(), entry -> entry.withOwner(target)"
