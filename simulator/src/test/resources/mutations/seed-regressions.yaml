# Each entry removes the fix of a failure that a random seed found; see journal/simulator-bugs.md.

- name: hung_follower_download_ignored
  rule: A Raft leader whose disk hangs during a legacy download steps down
  test: scenario.SeedRegressionTest#laggingRaftLeaderWhoseDownloadHangsDoesNotBlockTheHandoff
  edits:
    - in: consensus.snapshot.Snapshots
      from: "probeDiskIfDue(nowNanos);"
      to: ""

- name: hung_compaction_ignored
  rule: A leader whose disk hangs in the compaction that delays a snapshot offer steps down
  test: scenario.CompactionTest#leaderWhoseDiskHangsInTheCompactionBeforeAnOfferIsReplaced
  edits:
    - in: consensus.snapshot.Snapshots
      from: "!compaction.isRequiredAndAwaitingDisk()"
      to: "true"

- name: hung_disk_grants_pre_vote
  rule: A node whose fsync is stalled grants no pre-vote
  test: scenario.SeedRegressionTest#nodeWithAHungDiskGrantsNoPreVote
  edits:
    - in: consensus.election.Election
      from: "&& !state.getSyncQueue().isStalled()"
      to: ""

- name: full_leader_stays
  rule: A leader with a full log resigns in favour of a peer with space
  test: scenario.LogBudgetTest#leaderWithAHungSnapshotStopsAcceptingWritesAndIsReplaced
  edits:
    - in: consensus.election.LeadershipTransfers
      from: "state.getLogPressure().yieldsLeadership()"
      to: "false"

- name: one_chunk_per_timeout
  rule: The reply to a loss probe repeats every lost request
  test: scenario.LostChunksTest#lostWindowOfChunksCostsOneTimeout
  edits:
    - in: consensus.snapshot.ChunkDownload
      from: "probedBytes = requestedBytes;"
      to: "probedBytes = receivedBytes + 1;"

- name: completeness_by_entry_epoch
  rule: The completeness check uses the epoch in which an entry committed
  test: scenario.FalseAlarmTest#lateLeaderMayLackAnOldEntryThatALaterTermCommitted
  edits:
    - in: simulator.invariant.CommittedEntriesStay
      from: "commit.epoch < epoch"
      to: "commit.position.epoch() < epoch"

- name: expiry_check_needs_leader
  rule: The liveness check accepts a leader outside the healthy nodes
  test: scenario.FalseAlarmTest#healthyNodesMakeProgressUnderALeaderThatIsNotCheckedItself
  edits:
    - in: simulator.script.LivenessCheck
      from: ".allMatch(node -> node.getView().servesRecalls()"
      to: ".anyMatch(node -> node.getView().acceptsWrites()"

- name: replacement_without_current_address
  rule: A simulated replacement is configured with one current address
  test: scenario.FalseAlarmTest#lastOfAllReplacementsReachesAPeer
  edits:
    - in: simulator.cluster.SimulatedCluster
      from: "return !isLatestReplacement"
      to: "return true"

- name: pre_vote_ignores_rival
  rule: After repeated elections, a node that learns of another candidate's epoch in its pre-vote waits for that candidate
  test: SlowElectionTest#nineOfTenElectionsEndWithinNineFsyncs
  edits:
    - in: consensus.election.Election
      from: "if (indicatesOtherCandidate)"
      to: "if (false)"

- name: old_copy_keeps_its_generation
  rule: The diagnosis check allows for a generation that an undetected old copy adopts from its peers
  test: scenario.FalseAlarmTest#oldCopyMayBeNewerThanTheWitnessOfAnUndetectedOlderCopy
  edits:
    - in: simulator.invariant.CorrectDiskDiagnosis
      from: "branchedNodes.add(node);"
      to: ""

- name: failed_peer_shortens_round_trip
  rule: The round trip to a majority counts only peers that still report
  test: scenario.LeadershipTest#distantNodesCompleteAnElectionAfterTheNearOnesFail
  edits:
    - in: consensus.state.RoundTrips
      from: "&& nowNanos - peer.sampleNanos < maxSampleAgeNanos"
      to: ""

- name: unanimous_pre_vote_waits
  rule: A node does not wait for another candidate if all voters grant its pre-vote
  test: scenario.ElectionBackoffTest#candidateWithALowerEpochIsElectedWithinASecond
  edits:
    - in: consensus.election.Election
      from: "coversReachableVoters(grantorMask)"
      to: "false"

- name: pre_vote_waits_for_an_unreachable_node
  rule: A node does not wait for another candidate if all reachable voters grant its pre-vote
  test: scenario.ElectionBackoffTest#candidateWithALowerEpochIsElectedWithinASecondWithoutOneNode
  edits:
    - in: consensus.election.Election
      from: "|| !peers.isReachable(nodeId, context.getNowNanos())"
      to: ""

- name: candidate_grants_during_its_backoff
  rule: A candidate refuses pre-votes until its own backoff has ended
  test: SlowElectionTest#nineOfTenElectionsEndWithinNineFsyncs
  edits:
    - in: consensus.election.Election
      from: "|| (round.isActive() && nowNanos - supportEndNanos < 0)"
      to: ""

- name: contest_outlasts_the_answers_of_all_nodes
  rule: A later time is not contested if all nodes report and a majority has earlier anchors
  test: scenario.SeedRegressionTest#majorityWithDifferentEarlierTimesEndsTheContest(long)
  edits:
    - in: consensus.time.TimeSupport
      from: "&& !isRefutedByAllNodes(contestingMs, samples)"
      to: ""
