- name: get_returns_expired
  rule: A get omits an expired record
  test: scenario.ExpiryTest#storedExpiredMemoriesAreAbsent(int)
  edits:
    - in: engine.store.MemoryStore
      from: "record == NULL || isExpired(namespace, record)"
      to: "record == NULL"

- name: list_returns_expired
  rule: A list omits expired records
  test: scenario.ExpiryTest#storedExpiredMemoriesAreAbsent(int)
  edits:
    - in: engine.query.ListScan
      from: "expiryTimeMs = timeMs;"
      to: ""

- name: search_returns_expired
  rule: A search omits expired records
  test: scenario.ExpiryTest#storedExpiredMemoriesAreAbsent(int)
  edits:
    - in: engine.query.ExactScorer
      from: "expiryTimeMs = timeMs;"
      to: ""

- name: listing_returns_expired_namespace
  rule: A namespace is absent once all its memories have expired
  test: scenario.ExpiryTest#listingOmitsExpiredNamespacesAmongOthers
  edits:
    - in: engine.query.NamespaceScan
      from: "!Expiry.isNamespaceExpired(namespace, slotTimes) &&"
      to: ""

- name: filter_keeps_namespace_expiry
  rule: A forget by filter updates when its namespace expires
  test: scenario.ExpiryTest#namespaceExpiresOnceAFilterHasForgottenItsPermanentMemory
  edits:
    - in: engine.query.FilteredDeletion
      from: "memories.finishChanges(namespace);"
      to: ""

- name: count_includes_expired
  rule: Counts omit expired records
  test: scenario.ExpiryTest#storedExpiredMemoriesAreAbsent(int)
  edits:
    - in: engine.store.MemoryStore
      from: "- countExpiredRecords(namespace)"
      to: ""

- name: freeing_changes_totals
  rule: Freeing an expired record changes no size and no digest
  test: scenario.ExpiryTest#storedExpiredMemoriesAreAbsent(int)
  edits:
    - in: engine.store.MemoryStore
      from: "if (isExpired) {"
      to: "if (false) {"

- name: write_revives_due_memory
  rule: A write first expires its namespace
  test: scenario.ExpiryTest#writeExpiresOnlyItsOwnNamespace(int)
  edits:
    - in: engine.store.Expirer
      from: "if (schedule.getNextExpiryMs() > timestampMs && store.getExpiredRecordCount() == 0)"
      to: "if (timestampMs > 0)"

- name: freeing_discards_write_time
  rule: A namespace keeps a write's expiry time until those records are freed
  test: scenario.ExpiryTest#writeExpiresOnlyItsOwnNamespace(int)
  edits:
    - in: engine.store.ExpiryAccounting
      from: "&& expiryTimeMs == Expiry.NOTHING_EXPIRED"
      to: ""

- name: expiry_of_some_slots
  rule: A leader expires all due slots before its first write
  test: scenario.ExpiryTest#firstWritesAfterDowntimeFindFreeSpaceAndReviveNothing
  edits:
    - in: consensus.write.WriteRouter
      from: "start < slots.length;"
      to: "start < 1;"

- name: expiry_delays_every_recall
  rule: An expiry entry delays only the recalls of its slots
  test: scenario.ExpiryTest#undecidedExpiryDelaysOnlyTheRecallsOfItsSlots
  edits:
    - in: consensus.log.RecentWrites
      from: "if (slots.length == 0)"
      to: "if (true)"

- name: recall_without_slot
  rule: A recall waits for the expiry entries of its own slot
  test: scenario.ExpiryTest#undecidedExpiryDelaysOnlyTheRecallsOfItsSlots
  edits:
    - in: consensus.request.NamespaceHashes
      from: "((long) slot << SLOT_SHIFT) |"
      to: ""

- name: base_includes_expired
  rule: A snapshot's base omits expired records
  test: scenario.ExpiryTest#snapshotRevivesNothing(int)
  edits:
    - in: engine.snapshot.MemoryPartEncoder
      from: "isDelta() ||"
      to: "true ||"

- name: delta_omits_expired_replacement
  rule: A delta includes an expired record, which may replace an earlier one
  test: scenario.ExpiryTest#snapshotRevivesNothing(int)
  edits:
    - in: engine.snapshot.MemoryPartEncoder
      from: "isDelta() ||"
      to: ""

- name: delta_without_expiry_time
  rule: A delta removes the records that have expired
  test: scenario.ExpiryTest#snapshotRevivesNothing(int)
  edits:
    - in: engine.snapshot.MemoryPartEncoder
      from: "isDelta() &&"
      to: "false &&"

- name: snapshot_uses_later_expiry
  rule: A snapshot uses the expiry times of its own index
  test: scenario.ExpiryTest#snapshotKeepsWhatExpiresWhileItIsWritten
  edits:
    - in: engine.store.StoreCapture
      from: "index, slotTimes)"
      to: "index)"

- name: overdue_memory_is_returned
  rule: The engine refuses a linearizable recall of a namespace with an overdue memory
  test: scenario.OverdueExpiryTest#probedRecallIsRefusedOnlyForAMemoryWhoseExpiryIsNotApplied(int)
  edits:
    - in: engine.RecallExecutor
      from: "memories.getExpirer().hasDueMemory(namespace, overdueTimeMs)"
      to: "false"

- name: overdue_namespace_is_listed
  rule: A linearizable listing has no namespace whose memories are all overdue
  test: scenario.OverdueExpiryTest#withoutALeaderOnlyNamespacesWithAnOverdueMemoryWait
  edits:
    - in: engine.RecallExecutor
      from: "listing.getPage().hasDueNamespace(startOverdueTimeMs)"
      to: "false"

- name: overdue_memory_blocks_its_slot
  rule: Only a namespace with an overdue memory waits for the expiry
  test: scenario.OverdueExpiryTest#withoutALeaderOnlyNamespacesWithAnOverdueMemoryWait
  edits:
    - in: consensus.apply.SlotReads
      from: "&& mayHaveDueMemory(getOverdueTimeMs())"
      to: ""

- name: expiry_waits_for_other_slots
  rule: An expiry overtakes the entries of other slots that wait for a long forget
  test: scenario.OverdueExpiryTest#entryThatWaitsForALongForgetDelaysNoExpiryOfAnotherSlot(boolean)
  edits:
    - in: engine.ApplyTask
      from: "appliedIndexBySlot.applyAsLong(slots[i]) >= requiredIndexes[i]"
      to: "false"
