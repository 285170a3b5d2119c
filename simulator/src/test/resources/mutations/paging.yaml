# The rules of paged lists and of a forget-all with a filter.

- name: no_version_history
  rule: A rewritten memory keeps its earlier versions
  test: scenario.PagingTest#pagesOnDifferentNodesReturnEachRewrittenMemoryOnce
  edits:
    - in: engine.Transaction
      from: "CommandRules.keepsVersionHistory(command.version(), memory.wasDeleted) ? memory.storedRecord : NULL"
      to: "NULL"

- name: cursor_without_start_index
  rule: All pages have the order of the first page's index
  test: scenario.PagingTest#pagesOnDifferentNodesReturnEachRewrittenMemoryOnce
  edits:
    - in: engine.query.ListScan
      from: "cursor == null ? pageIndex : cursor.startIndex()"
      to: "pageIndex"

- name: cursor_without_pending_version
  rule: A page returns the memories that were rewritten before the previous page
  test: scenario.PagingTest#pagesOnDifferentNodesReturnEachRewrittenMemoryOnce
  edits:
    - in: engine.query.ListScan
      from: "maxPendingVersion = rewrittenRecords.mergeInto(results);"
      to: "rewrittenRecords.mergeInto(results);"

- name: history_without_first_version
  rule: A full history keeps the version that created the memory
  test: scenario.PagingTest#memoryIsReturnedAfterMoreWritesThanItsHistoryHolds
  edits:
    - in: engine.store.VersionHistory
      from: "int removedIndex = selectRemovedIndex(ages);"
      to: "int removedIndex = MAX_VERSION_COUNT;"

- name: page_older_than_cursor
  rule: A page with a min_index waits for the index of the previous page
  test: scenario.PagingTest#laggingNodeWaitsForThePreviousPageDespiteALowerMinIndex
  edits:
    - in: engine.query.ListCursor
      from: "Math.max(request.minIndex(), cursor.pageIndex)"
      to: "request.minIndex()"

- name: forget_all_ignores_filter
  rule: A forget-all with a filter deletes only its matches
  test: scenario.PagingTest#forgetAllWithAFilterDeletesItsMatchesOnceAcrossLeaders
  edits:
    - in: engine.query.FilteredDeletion
      from: "matches.size() == memoryCount"
      to: "!matches.isEmpty()"
