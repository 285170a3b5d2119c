- name: election_changes_settings
  rule: A leader's start entry changes no setting
  test: scenario.SettingsChangeTest#changeSurvivesElectionsTheHandoffSnapshotsAndRestarts
  edits:
    - in: engine.format.Settings
      from: "isUnconditional ? proposed"
      to: "isUnconditional || proposed.revision == 0 ? proposed"

- name: settings_revision_ignored
  rule: A change applies only to the revision that it was made for
  test: scenario.SettingsChangeTest#delayedChangeDoesNotUndoALaterOne
  edits:
    - in: engine.format.Settings
      from: "proposed.revision != revision + 1"
      to: "proposed.revision == 0"

- name: digest_difference_ignored
  rule: A recorded digest difference blocks the handoff
  test: scenario.DigestCheckTest#differenceBlocksTheHandoffUntilACheckClearsIt
  edits:
    - in: consensus.handoff.DigestTable
      from: "return recorded.hasBlockingVerdict();"
      to: "return false;"

- name: verdicts_not_replayed
  rule: A restarted node learns the verdicts from the Raft log
  test: scenario.DigestCheckTest#differenceSurvivesSnapshotsRestartsWipedDisksAndAnAbort
  edits:
    - in: consensus.handoff.DigestTable
      from: "return recorded.hasBlockingVerdict();"
      to: "return recorded.hasBlockingVerdict() && !digestsByIndex.isEmpty();"

- name: check_answers_before_record
  rule: A check reports a difference only once it is recorded
  test: scenario.DigestCheckTest#differenceFoundBeforeTheMigrationIsRecordedWhenItIsReported
  edits:
    - in: consensus.handoff.MigrationRequests
      from: "if (digests.hasUnrecordedVerdict()) {"
      to: "if (false) {"

- name: silent_node_counts_as_equal
  rule: A node that does not report keeps its verdict
  test: scenario.DigestCheckTest#checkWithoutTheDifferingNodeResolvesNothing
  edits:
    - in: consensus.handoff.DigestTable
      from: "digests.forEach((nodeId, digest) -> {"
      to: "context.getMembership().listMembers().forEach(nodeId -> { Long digest = digests.getOrDefault(nodeId, majorityDigest.orElse(0L));"

- name: dispute_ignored
  rule: A difference without a majority digest blocks the handoff
  test: scenario.DigestCheckTest#differenceWithoutAMajorityDigestBlocksTheHandoff
  edits:
    - in: consensus.handoff.DigestTable
      from: "majorityDigest.isPresent() || hasDifference(digests)"
      to: "majorityDigest.isPresent()"

- name: earlier_check_resolves
  rule: Only a later check resolves a difference
  test: scenario.DigestCheckTest#replayOfAnEarlierEqualCheckResolvesNothing
  edits:
    - in: consensus.handoff.DigestVerdicts
      from: "return ORDER.compare(this, other) > 0;"
      to: "return ORDER.compare(this, other) > 0 || (index != 0 && index < other.index);"

- name: handoff_requested_before_record
  rule: A node records its verdicts before it asks for the intent
  test: scenario.DigestCheckTest#handoffWaitsForADifferenceThatOnlyItsNodeKnows
  edits:
    - in: consensus.handoff.MigrationRequests
      from: "EntryType.HANDOFF_INTENT && digests.hasUnrecordedVerdict()"
      to: "EntryType.HANDOFF_INTENT && false"

- name: intent_appended_before_record
  rule: The leader records its verdicts before it appends the intent
  test: scenario.DigestCheckTest#handoffWaitsForADifferenceThatOnlyTheLeaderKnows
  edits:
    - in: consensus.Replica
      from: "!digests.hasUnrecordedVerdict() && "
      to: ""

- name: blocked_handoff_moves_leader
  rule: Raft's leader does not resign for a blocked handoff
  test: scenario.DigestCheckTest#blockedHandoffMovesNoLeadership
  edits:
    - in: consensus.Replica
      from: "!isHandoffPreparation || mayPrepareHandoff()"
      to: "true"
