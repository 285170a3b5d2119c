- name: suspended_leader_starts_ttl
  rule: A write with a TTL waits until a majority has confirmed the leader's time
  test: scenario.SuspendedLeaderTest#ttlStartsNoEarlierThanItsRequest(boolean)
  edits:
    - in: consensus.write.WriteRouter
      from: "&& held.getFirst().timeRound <= confirmedRound"
      to: ""
    - in: consensus.write.TimeWaits
      from: "&& waiting.getFirst().timeRound <= confirmedRound"
      to: ""

- name: later_time_confirms_leader
  rule: A peer whose time is ahead of the leader's does not confirm it
  test: scenario.SuspendedLeaderTest#ttlStartsNoEarlierThanItsRequest(boolean)
  edits:
    - in: consensus.time.TimeConfirmation
      from: "reply.timeMs() <= clock.getTimestampMs() + MAX_LAG_MS"
      to: "true"

- name: write_overtakes_time_wait_of_its_namespace
  rule: A write stays behind one of its namespace that awaits the time
  test: scenario.SuspendedLeaderTest#writeStaysBehindOneOfItsNamespaceWhoseIdIsAhead
  edits:
    - in: consensus.write.TimeWaits
      from: "lastWaitingByNamespace.containsKey(write.namespaceHash)"
      to: "false"

- name: unapplied_ttl_needs_no_time
  rule: A write awaits the time while a TTL of its namespace may be unapplied
  test: scenario.SuspendedLeaderTest#writeWithoutATtlFindsAnExpiredMemoryAbsent(boolean)
  edits:
    - in: consensus.write.WriteRouter
      from: "timeWaits.addTtlWrite(write);"
      to: ""
