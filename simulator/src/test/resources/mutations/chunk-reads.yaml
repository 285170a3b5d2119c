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
