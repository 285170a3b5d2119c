- name: queued_chunk_read_again
  rule: A source ignores a request for a chunk that it is already reading for that node
  test: scenario.LostChunksTest#retransmittedRequestForAQueuedChunkCausesNoSecondRead
  edits:
    - in: consensus.snapshot.ChunkServer
      from: "!pendingReads.add(read)"
      to: "false"

- name: finished_chunk_read_stays_pending
  rule: A source reads a chunk again if its reply was lost
  test: scenario.LostChunksTest#lostWindowOfChunksCostsOneTimeout
  edits:
    - in: consensus.snapshot.ChunkServer
      from: "pendingReads.remove(read);"
      to: ""

- name: chunk_reads_precede_snapshot_blocks
  rule: While a source writes a snapshot, its store has one chunk read at a time
  test: scenario.SlowDownloadTest#repeatedWindowsOfRequestsTakeAtMostHalfOfTheSnapshotThread
  edits:
    - in: consensus.snapshot.ChunkServer
      from: "!isStoreBusy.getAsBoolean()"
      to: "true"

- name: failed_download_restarts_at_once
  rule: A node that could not store a snapshot pauses before its next download
  test: scenario.SlowDownloadTest#followerWithAFullDiskPausesBetweenDownloads
  edits:
    - in: consensus.snapshot.Snapshots
      from: "if (state.hasDiskFault())"
      to: "if (false)"

- name: timeout_repeats_chunk_request
  rule: Only the reply to a loss probe shows that a chunk is lost
  test: scenario.SlowDownloadTest#slowLinkCarriesEachChunkOnce(int)
  edits:
    - in: consensus.snapshot.ChunkDownload
      from: "requestChunk(probeOffset);"
      to: "requestChunk(receivedBytes);"

- name: offering_source_counts_as_silent
  rule: A download continues while its source repeats the offer
  test: scenario.SlowDownloadTest#slowLinkCarriesEachChunkOnce(int)
  edits:
    - in: consensus.snapshot.Snapshots
      from: "download.onOffer(nodeId);"
      to: ""

- name: loading_node_is_silent
  rule: A source retains the log after its snapshot while the receiver loads that
  test: scenario.StalledDownloadTest#sourceRetainsItsLogDuringALongLoad
  edits:
    - in: consensus.snapshot.ChunkDownload
      from: "requestChunk(snapshot.byteCount());"
      to: ""

- name: node_continues_without_its_state
  rule: A node stops if it has freed its state for a download that it cannot load
  test: scenario.StalledDownloadTest#nodeThatCannotLoadADownloadStopsAndRestartsWithItsOwnState
  edits:
    - in: storage.snapshot.FileSnapshotStore
      from: "loadFailure = error;"
      to: ""

- name: stale_node_downloads_before_first_commit
  rule: A leader offers a stale node no snapshot until it has committed an entry
  test: scenario.QuorumDownloadTest#onlyTheCurrentNodeDownloadsBeforeTheFirstCommit
  edits:
    - in: consensus.replication.Leader
      from: "reply.status() != DiskStatus.STALE ||"
      to: "true ||"
