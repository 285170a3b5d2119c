# Each entry removes one rule of the barrier's rounds; see journal/barrier-rounds.md.

- name: leader_commit_of_any_epoch
  rule: The leader's commit position is a barrier only if a majority holds no entry of a later epoch
  test: scenario.BarrierCommitTest#commitPositionOfADeposedLeaderIsNoBarrier
  edits:
    - in: consensus.read.EndBarrierRound
      from: "&& commit.epoch() == majorityEnd.epoch()"
      to: ""

- name: leader_commit_of_any_layer
  rule: The lease holder's commit position is a barrier only if a majority holds no fence
  test: scenario.BarrierCommitTest#commitPositionOfAFencedLeaseHolderIsNoBarrier
  edits:
    - in: consensus.read.EndBarrierRound
      from: "&& commit.layer() == majorityEnd.layer()"
      to: ""

- name: new_leader_replies_old_commit
  rule: A leader replies its commit position only once that is in its own epoch
  test: scenario.BarrierCommitTest#commitPositionOfANewLeaderIsNoBarrier
  edits:
    - in: consensus.read.ReadBarrier
      from: "&& committed.epoch() == state.getEpoch(committed.layer())"
      to: ""

- name: follower_replies_commit
  rule: Only a leader replies its commit position
  test: scenario.RecallTest#followerThatHoldsAnUnappliedWriteWaitsForIt
  edits:
    - in: consensus.read.ReadBarrier
      from: "state.isLeader(committed.layer())"
      to: "true"

- name: barrier_reply_counts_twice
  rule: A node's reply counts once in a round
  test: scenario.BarrierCommitTest#repeatedRepliesOfOneNodeAreNoMajority
  edits:
    - in: consensus.read.EndBarrierRound
      from: "&& (getReporterMask() & (1 << nodeId)) == 0"
      to: ""

- name: round_ids_repeat_after_restart
  rule: A reply to an earlier process counts for no round
  test: scenario.BarrierCommitTest#repliesToAnEarlierProcessAreNotCounted
  edits:
    - in: consensus.read.BarrierRounds
      from: "context.ports().random().nextLong()"
      to: "0"

- name: leader_commit_is_ignored
  rule: A recall does not wait for a write that the leader has not committed
  test: scenario.BarrierCommitTest#recallDoesNotWaitForAWriteThatTheLeaderHasNotCommitted
  edits:
    - in: consensus.read.EndBarrierRound
      from: "return commit;"
      to: "return majorityEnd;"

- name: one_round_in_flight
  rule: Rounds overlap on a slow network
  test: scenario.BarrierRoundsTest#barrierTakesOneRoundTripOnASlowNetworkAlsoForHotNamespaces
  edits:
    - in: consensus.read.BarrierRounds
      from: "activeRounds.size() < MAX_ROUND_COUNT"
      to: "activeRounds.isEmpty()"

- name: rounds_are_not_spaced
  rule: While a round is in flight, the next waits for the interval
  test: scenario.BarrierRoundsTest#concurrentRecallsShareRoundsOnAFastNetwork
  edits:
    - in: consensus.read.BarrierRounds
      from: "activeRounds.isEmpty() ? 0"
      to: "true ? 0"

- name: sequential_recalls_are_spaced
  rule: A recall that finds no round in flight starts one at once
  test: scenario.BarrierRoundsTest#sequentialRecallsDoNotWaitForTheInterval
  edits:
    - in: consensus.read.BarrierRounds
      from: "activeRounds.isEmpty() ? 0"
      to: "false ? 0"

- name: silent_peer_waits_for_a_heartbeat
  rule: A round that asked only a majority soon asks the other nodes
  test: scenario.BarrierRoundsTest#silentPeerDelaysOneRecallBriefly
  edits:
    - in: consensus.read.RoundPolicy
      from: "Math.min(timeoutNanos, heartbeatNanos)"
      to: "heartbeatNanos"

- name: round_serves_later_rounds
  rule: A round's barrier serves only its own and earlier rounds
  test: scenario.RecallTest#recallDoesNotJoinARoundInProgress
  edits:
    - in: consensus.read.EndBarrierRound
      from: "reply.roundId() - roundId >= 0"
      to: "reply.roundId() - roundId >= -1"

- name: reply_to_a_future_round_counts
  rule: A reply counts only for a round that this process has started
  test: scenario.BarrierCommitTest#repliesToAnEarlierProcessAreNotCounted
  edits:
    - in: consensus.read.BarrierRounds
      from: "lastRoundId - reply.roundId() < 0"
      to: "false"
    - in: consensus.read.BarrierRounds
      from: "context.ports().random().nextLong()"
      to: "-context.getNowNanos()"

- name: near_request_is_not_deferred
  rule: Rounds share the request to a near peer
  test: scenario.BarrierRoundsTest#roundsShareTheRequestToAPeerInTheSameZone
  edits:
    - in: consensus.read.RoundPolicy
      from: "? 0 : deferralNanos"
      to: "? 0 : 0"

- name: commit_is_always_late
  rule: A follower with a recall by min_index gets each commit at once
  test: scenario.BarrierRoundsTest#commitsTravelWithTheNextEntriesUntilAFollowerNeedsThem
  edits:
    - in: consensus.replication.FollowerStream
      from: "peers.hasHint(followerId, Envelope.ACCEPTS_LATE_COMMITS)"
      to: "true"

- name: busy_node_does_not_pause
  rule: A busy node lets its rounds grow
  test: scenario.BarrierRoundsTest#busyNodesSendFewerBarrierMessages
  edits:
    - in: consensus.read.RoundPolicy
      from: "return state.isBusy() ?"
      to: "return false ?"

- name: rounds_ignore_the_queueing_delay
  rule: Saturated nodes start fewer rounds, and ask only a majority
  test: scenario.BarrierRoundsTest#nodesWithAQueueingDelaySendFewerBarrierMessages
  edits:
    - in: consensus.read.RoundPolicy
      from: "roundTrips.getMajorityNanos() - roundTrips.getMinMajorityNanos()"
      to: "0"
