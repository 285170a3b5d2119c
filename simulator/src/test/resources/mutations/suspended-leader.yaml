- name: suspended_leader_starts_ttl
  rule: A write with a TTL waits until a majority has confirmed the leader's time
  test: scenario.SuspendedLeaderTest#ttlStartsNoEarlierThanItsRequest(boolean)
  edits:
    - in: consensus.write.WriteRouter
      from: "&& held.getFirst().timeRound <= confirmedRound"
      to: ""

- name: later_time_confirms_leader
  rule: A peer whose time is ahead of the leader's does not confirm it
  test: scenario.SuspendedLeaderTest#ttlStartsNoEarlierThanItsRequest(boolean)
  edits:
    - in: consensus.time.TimeConfirmation
      from: "reply.timeMs() <= clock.getTimestampMs() + MAX_LAG_MS"
      to: "true"
