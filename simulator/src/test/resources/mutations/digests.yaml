- name: verdicts_not_stored
  rule: After the handoff, a restarted node keeps the verdicts on its peers
  test: scenario.DigestVerdictTest#differenceSurvivesRestartsWhileItsNodeIsDown
  edits:
    - in: consensus.handoff.DigestTable
      from: "state.recordHardState(state.getHardState().withKnownVerdicts(encoded));"
      to: ""

- name: verdicts_not_sent
  rule: A node that missed a check learns its verdicts in the next one
  test: scenario.DigestVerdictTest#nodeThatMissedTheCheckLearnsTheDifference
  edits:
    - in: consensus.handoff.DigestTable
      from: "context.broadcast(new Message.KnownVerdicts(known.encode()));"
      to: ""

- name: verdict_reported_before_fsync
  rule: A check reports a difference only once it is durable
  test: scenario.DigestVerdictTest#differenceIsDurableWhenItIsReported
  edits:
    - in: consensus.handoff.DigestTable
      from: "return unsyncedChangeCount > 0;"
      to: "return false;"

- name: minority_passes_check
  rule: A check passes only with the digests of a majority
  test: scenario.DigestVerdictTest#equalDigestsOfAMinorityPassNoCheck
  edits:
    - in: consensus.handoff.MigrationRequests
      from: "reportCount >= context.getMembership().getMajority()"
      to: "reportCount > 0"

- name: no_periodic_check
  rule: The leader compares digests without a command
  test: scenario.DigestVerdictTest#differingNodeIsQuarantinedWithoutACommand
  edits:
    - in: consensus.handoff.DigestTable
      from: "if (isPeriodicCheckDue()) {"
      to: "if (false) {"

- name: sample_mismatch_ignored
  rule: A peer's digest sample that contradicts the leader's starts a check
  test: scenario.DigestVerdictTest#nodeThatAppliesAWriteDifferentlyIsQuarantinedWithinASecond(int)
  edits:
    - in: consensus.handoff.DigestTable
      from: "mismatchIndex = Math.max(mismatchIndex, index);"
      to: ""

- name: samples_need_an_idle_engine
  rule: Nodes under load compare samples of their memories
  test: scenario.ApplyThreadsTest#differingNodeIsQuarantinedAlthoughNoTwoEnginesAreIdleAtOneIndex(int)
  edits:
    - in: consensus.state.DigestSamples
      from: "hasUnreportedMemorySample = true;"
      to: ""
