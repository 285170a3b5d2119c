- name: restore_needs_no_confirmation
  rule: A restored cluster serves no slot until it has confirmed them
  test: scenario.LostClusterTest#restoredClusterDeletesTheSlotsThatHaveMovedAndKeepsTheOthers
  edits:
    - in: engine.move.SlotTable
      from: "return backupIndex > 0 && confirmationIndex <= backupIndex;"
      to: "return false;"

- name: confirmation_without_all_answers
  rule: Every cluster that is not skipped must answer
  test: scenario.LostClusterTest#restoredClusterDeletesTheSlotsThatHaveMovedAndKeepsTheOthers
  edits:
    - in: server.move.OwnerCheck
      from: "names.removeAll(skippedNames);"
      to: "names.remove(\"c2\");"

- name: confirmation_keeps_moved_slots
  rule: A slot that another cluster has at a higher version is deleted
  test: scenario.LostClusterTest#restoredClusterDeletesTheSlotsThatHaveMovedAndKeepsTheOthers
  edits:
    - in: engine.move.MoveRules
      from: "keptSlots.andNot(transferredSlots);"
      to: ""

- name: source_claims_the_version_of_its_move
  rule: The target of a fenced move has a higher version than its source
  test: scenario.LostClusterTest#restoredSourceYieldsToTheFenceOfItsOwnAttempt
  edits:
    - in: server.move.SlotClaims
      from: "(isMoving ? 1 : 0)"
      to: "0"

- name: confirmation_ignores_imports
  rule: No slot is confirmed while another cluster can still fence it
  test: scenario.LostClusterTest#restoredClusterWaitsForAnImportThatADelayedFenceCanComplete
  edits:
    - in: server.move.ClaimComparison
      from: "if (range.claim() == Claim.IMPORTING) {"
      to: "if (false) {"

- name: confirmation_after_one_round
  rule: Two consecutive rounds of answers must be equal
  test: scenario.LostClusterTest#restoredClusterFindsASlotThatMovesBetweenTwoAnswers
  edits:
    - in: server.move.OwnerCheck
      from: "if (!round.equals(previousRound)) {"
      to: "if (false) {"

- name: hint_takes_a_slot
  rule: Only a claim takes a slot away
  test: scenario.LostClusterTest#hintAloneTakesNoSlotFromARestoredFleet
  edits:
    - in: server.move.ClaimComparison
      from: "} else if (range.holdsData() && range.version() > ownVersions[slot]) {"
      to: "} else if (Math.max(range.version(), range.hintedVersion()) > ownVersions[slot]) {"

- name: confirmation_without_a_hinted_owner
  rule: A cluster that a hint names as a later owner must answer
  test: scenario.LostClusterTest#skippedClusterIsWaitedForOnlyIfAnotherNamesItAsAnOwner
  edits:
    - in: server.move.ClaimComparison
      from: "!knownNames.contains(range.hintedOwner())"
      to: "false"

- name: unconfirmed_cluster_fences
  rule: A restored cluster takes no command of a move before it has confirmed its slots
  test: scenario.LostClusterTest#restoredTargetCompletesNoImportOfItsBackup
  edits:
    - in: server.move.MoveReceiver
      from: "|| context.isUnconfirmed()"
      to: ""

- name: confirmation_keeps_imports
  rule: The confirmation discards the imports of the backup
  test: scenario.LostClusterTest#restoredTargetCompletesNoImportOfItsBackup
  edits:
    - in: engine.move.MoveRules
      from: "discardImports(_ -> true);"
      to: ""

- name: confirmation_applies_twice
  rule: A repeated confirmation has no effect
  test: scenario.LostClusterTest#repeatedConfirmationEndsNoLaterMove
  edits:
    - in: engine.move.MoveRules
      from: "if (!getTable().isUnconfirmed(command.backupIndex())) {"
      to: "if (false) {"

- name: skipped_target_is_lost
  rule: Only an operator declares a target lost
  test: scenario.LostClusterTest#sourceTakesBackTheSlotOfALostTargetAndRefusesItsIndexes
  edits:
    - in: server.move.SlotMover
      from: "lostMoveId = areLost &&"
      to: "lostMoveId ="

- name: reclaim_accepts_lost_indexes
  rule: The indexes of a lost target are refused
  test: scenario.LostClusterTest#sourceTakesBackTheSlotOfALostTargetAndRefusesItsIndexes
  edits:
    - in: engine.move.MoveRules
      from: "entry -> entry.withLostRange(lostRange)"
      to: "entry -> entry"

- name: reclaim_keeps_the_version
  rule: Slots that are taken back get a higher version than the lost target has
  test: scenario.LostClusterTest#sourceTakesBackTheSlotOfALostTargetAndRefusesItsIndexes
  edits:
    - in: engine.move.MoveRules
      from: "entry.withState(SlotState.OWNED, findings.version())"
      to: "entry.withState(SlotState.OWNED, entry.version())"

- name: reclaim_without_asking
  rule: A source takes back no slot that the lost target has passed on
  test: scenario.LostClusterTest#sourceTakesBackNoSlotThatTheLostTargetHasPassedOn
  edits:
    - in: engine.move.MoveRules
      from: "applyFindings(record.move().slots(), command.findings(),"
      to: "applyFindings(record.move().slots(), new OwnerCheckResult(command.findings().version(), List.of()),"

- name: reclaim_below_the_target
  rule: Slots are taken back only above the indexes of the lost target
  test: scenario.LostClusterTest#slotIsNotTakenBackBelowTheIndexesOfTheTarget
  edits:
    - in: engine.move.MoveRules
      from: "if (position.index() < command.minIndex()) {"
      to: "if (false) {"

- name: move_to_excluded_target
  rule: No move starts to an excluded target
  test: scenario.LostClusterTest#excludedTargetGetsNoSlot
  edits:
    - in: engine.move.MoveRules
      from: "case Start start when excludedTargets.contains(start.move().target()) -> MoveStatus.RETIRED;"
      to: ""

- name: exclusion_lets_a_move_continue
  rule: An exclusion ends the running move to that target
  test: scenario.LostClusterTest#excludedTargetGetsNoSlot
  edits:
    - in: engine.move.MoveRules
      from: "outgoing != null && outgoing.move().target().equals(target)"
      to: "outgoing != null && false"

- name: snapshot_omits_retirement
  rule: A snapshot holds the retirement
  test: scenario.LostClusterTest#retirementSurvivesASnapshotAndARestart
  edits:
    - in: engine.move.SlotTable
      from: ".putFlag(isRetired)"
      to: ".putFlag(false)"

- name: snapshot_omits_confirmation
  rule: A snapshot holds the confirmation
  test: scenario.LostClusterTest#confirmationSurvivesASnapshotAndARestart
  edits:
    - in: engine.move.SlotTable
      from: ".putLong(confirmationIndex)"
      to: ".putLong(0)"

- name: move_omits_ids_without_a_slot
  rule: The request ids of release 0.1.0 move with every slot
  test: scenario.SlotMoveTest#requestIdsOfTheFirstReleaseAreRefusedByTheTarget
  edits:
    - in: engine.copy.PartitionExport
      from: "if (exported.length > 0) {"
      to: "if (false) {"

- name: restored_target_remembers_its_imports
  rule: A restored target does not vouch for a move that began before its restore
  test: scenario.LostClusterTest#sourceDoesNotResumeOnTheWordOfARestoredTargetAlone
  edits:
    - in: engine.move.MoveRules
      from: "begunSlots.clear();"
      to: ""

- name: confirmation_beside_a_seal
  rule: A restored target does not serve while its source can still take the slots back
  test: scenario.RestoredTargetTest#pendingReclaimAndRestoreOfTheTargetLeaveOneOwner
  edits:
    - in: server.move.ClaimComparison
      from: "} else if (range.claim() == Claim.SEALED) {"
      to: "} else if (false) {"
