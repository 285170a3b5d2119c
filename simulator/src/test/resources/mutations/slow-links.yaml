- name: partial_append_is_no_contact
  rule: The bytes of an incomplete message from the leader count as contact
  test: scenario.SlowLinkTest#slowEntryDeposesNoRaftLeader
  edits:
    - in: consensus.Replica
      from: "follower.onPartialMessage(nodeId);"
      to: ""

- name: leader_ignores_progress
  rule: A leader does not step down while a quorum receives its entries
  test: scenario.SlowLinkTest#slowEntryDeposesNoLeaseHolder
  edits:
    - in: consensus.replication.Acknowledgements
      from: "quorum.add(nodeId, progress.status);"
      to: ""

- name: partial_fetch_reply_is_no_progress
  rule: A round does not time out while the bytes of its fetch arrive
  test: scenario.SlowLinkTest#handoffFetchesAtTheSpeedOfTheLinkIfNoOtherNodeCanLead
  edits:
    - in: consensus.Replica
      from: "getRound(kind).onPartialFetchReply(nodeId);"
      to: ""

- name: arriving_fetch_reply_is_requested_again
  rule: A fetch does not repeat a request whose reply is arriving
  test: scenario.SlowLinkTest#leaseCandidateFetchesAtTheSpeedOfTheLink
  edits:
    - in: consensus.election.QuorumRound
      from: "fetch.onPartialReply();"
      to: ""

- name: stalled_handoff_leader_stays
  rule: A Raft leader whose fetch is slow or stalled resigns
  test: scenario.SlowLinkTest#raftLeaderThatReceivesNoEntriesYields
  edits:
    - in: consensus.handoff.Handoff
      from: "if (resignIfFetchIsSlow(nowNanos)) {"
      to: "if (false) {"

- name: slow_retry_replicated_again
  rule: The retry of a large write that missed its deadline gets the first result
  test: scenario.SlowLinkTest#retryOfASlowEntryGetsItsResultWithoutAnotherEntry
  edits:
    - in: consensus.write.WriteRouter
      from: "abandoned.addWrite(write.largeEntryPosition, write.submission.getCommand());"
      to: ""

- name: slow_leader_is_kept
  rule: Partial messages count as contact only for a bounded time
  test: scenario.SlowLinkTest#leaderWhoseLinksStaySaturatedIsReplaced
  edits:
    - in: consensus.replication.Follower
      from: "nowNanos - slowStartNanos[nodeId] > MAX_SLOW_CONTACT_COUNT * contactNanos"
      to: "false"
