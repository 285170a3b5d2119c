# The rules of the cluster time.

- name: wall_median_as_timestamp
  rule: A step of the median wall clock moves no timestamp
  test: scenario.ClockTest#shortStepOfAMajorityChangesNoExpiryTime(long)
  edits:
    - in: consensus.time.ClusterClock
      from: "return isStep(wallClockTimeMs, timeMs) ? timeMs : wallClockTimeMs;"
      to: "return wallClockTimeMs;"

- name: no_wall_offset_entry
  rule: The leader records a step of the wall clocks in the log
  test: scenario.ClockTest#clusterCreatedWithWrongClocksFollowsTheirCorrection(long)
  edits:
    - in: consensus.write.WallOffsetProposer
      from: "if (targetMs != appliedMs) {"
      to: "if (false) {"

- name: step_waits_for_next_report
  rule: A node reports a step of its wall clock at once
  test: scenario.ClockTest#stepOfTheLeadersWallClockDelaysWritesByOneRoundTrip
  edits:
    - in: consensus.state.PeerTable
      from: "|| clock.hasUnreportedStep()"
      to: ""

- name: inexact_revert
  rule: A reverted step restores the exact former offset
  test: scenario.ClockTest#shortStepOfAMajorityChangesNoExpiryTime(long)
  edits:
    - in: consensus.time.ClusterClock
      from: "? stableMs : measuredWallOffsetMs"
      to: "? measuredWallOffsetMs : measuredWallOffsetMs"

- name: backward_step_refuses_ids
  rule: A recent backward step does not put correct request ids in the future
  test: scenario.ClockTest#shortStepOfAMajorityChangesNoExpiryTime(long)
  edits:
    - in: engine.store.WallOffset
      from: "Math.max(offsetMs, getStableOffsetMs(timestampMs))"
      to: "offsetMs"

- name: no_stored_anchor
  rule: The anchor survives a restart of the process
  test: scenario.ClockTest#stepWhileAllProcessesAreDownEndsOnlyTheTtlsOfTheDowntime(long)
  edits:
    - in: consensus.time.ClusterClock
      from: "this.anchor = clock.getAnchorStore().readAnchor();"
      to: ""

- name: wall_clocks_before_anchor
  rule: The wall clocks give the time only if no node of a quorum has an anchor
  test: scenario.ClockTest#oneSurvivingAnchorOutweighsTheWallClocks
  edits:
    - in: consensus.time.ClusterClock
      from: "? median.getMidpointMs() : nearestMs"
      to: "? wallClockTimeMs : nearestMs"

- name: reboot_loses_downtime
  rule: After all machines have rebooted, the wall clocks give the downtime
  test: scenario.ClockTest#ttlEndsWhileAllMachinesAreOffAfterAnEarlierCorrection
  edits:
    - in: consensus.time.ClusterClock
      from: "delayAdoption(own, wallClockTimeMs) : wallClockTimeMs"
      to: "delayAdoption(own, wallClockTimeMs) : state.getApplied().getTimestampMs() == 0 ? wallClockTimeMs : state.getApplied().getTimestampMs()"

- name: reboot_ignores_offset
  rule: The downtime is computed with the wall offset
  test: scenario.ClockTest#ttlEndsWhileAllMachinesAreOffAfterAnEarlierCorrection
  edits:
    - in: consensus.time.TimeSupport
      from: "wallClockMs - stateMachine.getWallOffsetMs() - lastMs"
      to: "wallClockMs - lastMs"

- name: reverted_step_as_downtime
  rule: A reboot that reverts a recent step adds no downtime
  test: scenario.ClockTest#rebootThatRevertsARecentStepCountsOnlyTheDowntime(long)
  edits:
    - in: consensus.time.TimeSupport
      from: "(isReverted ?"
      to: "(false ?"

- name: clock_reports_never_age
  rule: A silent node's clock report ages out
  test: scenario.ClockTest#reportsOfStoppedNodesAgeOut
  edits:
    - in: consensus.time.PeerClocks
      from: "&& uptimeMs - sample.receivedUptimeMs() < ageLimitMs"
      to: ""

- name: report_delay_ignored
  rule: A report's delay does not make a write's time lag
  test: scenario.ClockTest#writeTimeDoesNotLagBehindDelayedReports(long)
  edits:
    - in: consensus.time.ClockSample
      from: "minMs + maxDelayMs +"
      to: "minMs +"

- name: unbounded_report_delay
  rule: A report counts only if its delay is bounded
  test: scenario.ClockTest#reportsThatEchoTheTimeBeforeAJumpDoNotConfirmIt(long,long)
  edits:
    - in: consensus.time.PeerClocks
      from: "&& maxDelayMs <= delayLimitMs"
      to: ""

- name: unconfirmed_leader_clock
  rule: A leader uses its clock only while recent reports of a majority confirm it
  test: scenario.ClockTest#reportsThatEchoTheTimeBeforeAJumpDoNotConfirmIt(long,long)
  edits:
    - in: consensus.time.ClusterClock
      from: "confirming.getMajorityValue(ClockSample::receivedUptimeMs) + peerClocks.getAgeLimitMs()"
      to: "Long.MAX_VALUE"

- name: own_monotonic_clock_as_time
  rule: Each node corrects its cluster time towards the median
  test: scenario.ClockTest#leadersMonotonicClockRateDoesNotChangeATtl(int,long)
  edits:
    - in: consensus.time.ClusterClock
      from: "median.clampTime(own.clusterTimeMs())"
      to: "own.clusterTimeMs()"

- name: anchor_without_quorum
  rule: A rebooted node adopts an anchor only among a quorum
  test: scenario.ClockTest#rebootedNodesWaitForAQuorumBeforeTheyAdoptAnAnchor(long)
  edits:
    - in: consensus.time.ClusterClock
      from: "!isQuorum.test(samples::containsNode)"
      to: "false"

- name: first_anchor_adopted
  rule: A rebooted node waits for the anchors of further peers
  test: scenario.ClockTest#rebootedLeaderDoesNotAdoptTheFirstAnchorThatArrives(long)
  edits:
    - in: consensus.time.ClusterClock
      from: "own.uptimeMs() < adoptionDeadlineMs"
      to: "false"

- name: anchor_behind_history
  rule: A node's cluster time catches up with the history's
  test: scenario.ClockTest#anchorBehindTheHistoryDoesNotStopTime
  edits:
    - in: consensus.time.ClusterClock
      from: "timeMs = state.getApplied().getTimestampMs();"
      to: ""

- name: lower_of_two_clocks
  rule: The wall clocks decide between two cluster times
  test: scenario.ClockTest#oneSlowClockOfTheTwoRemainingNodesDoesNotExtendATtl
  edits:
    - in: consensus.time.ClusterClock
      from: "samples.estimateClusterTime(deriveTimeFromWallClocks(own, samples))"
      to: "samples.estimateClusterTime(Long.MIN_VALUE)"

- name: wall_offset_is_no_write
  rule: A new wall offset counts as a write to every namespace
  test: scenario.ClockTest#recallWaitsForANewWallOffset
  edits:
    - in: consensus.log.RecentWrites
      from: "type == EntryType.WALL_OFFSET"
      to: "false"

- name: drift_within_median_is_kept
  rule: A confirmed wall clock corrects a drift within the median interval
  test: scenario.ClockTest#largeDelayBoundOfOneNodeDoesNotHideTheLeadersDrift
  edits:
    - in: consensus.time.ClusterClock
      from: "correctDriftWithinMedian(own, samples);"
      to: ""

- name: rebooted_nodes_confirm_the_time
  rule: Nodes without an anchor confirm a cluster time only by their wall clocks
  test: scenario.ClockTest#rebootedNodesDoNotConfirmTheWrongTimeOfANewLeader
  edits:
    - in: consensus.time.ClusterClock
      from: "samples.selectConfirmingSamples(timeMs + wallOffsetMs)"
      to: "samples"

- name: synchronized_across_freeze
  rule: A possible freeze of the uptime ends the synchronization
  test: scenario.SuspendedLeaderTest#writeWithoutATtlWaitsForNewReportsIfOnlyTheUptimeStopped(boolean)
  edits:
    - in: consensus.time.ClusterClock
      from: "&& readBootTimeMs() <= maxBootTimeMs"
      to: ""

- name: step_is_echoed_late
  rule: A node answers a peer's new boot time at once
  test: scenario.ClockTest#stepOfTheLeadersWallClockDelaysWritesByOneRoundTrip
  edits:
    - in: consensus.state.PeerTable
      from: "|| clock.isEchoDue()"
      to: ""

- name: own_wall_clock_confirms_the_time
  rule: Each node without an anchor confirms a cluster time by its own wall clock
  test: scenario.ClockTest#leadersOwnWallClockDoesNotConfirmItsWrongTime(long)
  edits:
    - in: consensus.time.ClusterClock
      from: "samples.selectConfirmingSamples(timeMs + wallOffsetMs)"
      to: "isStep(measuredWallOffsetMs, wallOffsetMs) ? samples.selectConfirmingSamples(timeMs + wallOffsetMs) : samples"

- name: leader_adopts_first_anchor
  rule: A rebooted leader waits for further anchors unless a majority confirms the time
  test: scenario.ClockTest#rebootedLeaderDoesNotAdoptTheFirstAnchorThatArrives(long)
  edits:
    - in: consensus.time.ClusterClock
      from: "(isWriteAuthority && confirming.hasMajority())"
      to: "isWriteAuthority"

- name: adoption_deadline_without_majority
  rule: The wait for further anchors restarts when the majority returns
  test: scenario.ClockTest#waitForFurtherAnchorsRestartsAfterAPause(long)
  edits:
    - in: consensus.time.ClusterClock
      from: "if (!samples.hasMajority()) { adoptionDeadlineMs = NO_DEADLINE;"
      to: "if (!samples.hasMajority()) {"

- name: reports_queued_during_freeze_count
  rule: After a possible freeze, only a report that echoes the new boot time counts
  test: scenario.ClockTest#resumedLeaderWaitsForNewReportsBeforeItStampsAWrite(long,boolean)
  edits:
    - in: consensus.time.PeerClocks
      from: "reading.receiverBootTimeMs()"
      to: "context.ports().clock().getWallClockMs() - uptimeMs"

- name: offset_of_reporting_nodes
  rule: The wall offset moves only as far as a majority of all nodes supports
  test: scenario.MinorityClocksTest#twoWrongWallClocksBesideTwoSilentNodesKeepTheOffset(int,long)
  edits:
    - in: consensus.time.SampleSet
      from: "computeMedian(offsets, nodeCount,"
      to: "computeMedian(offsets, offsets.size(),"

- name: downtime_of_first_reports
  rule: A leader waits for further wall clocks if those that it knows disagree
  test: scenario.MinorityClocksTest#wallClocksThatAreBehindDoNotShortenTheDowntimeBeforeAllNodesHaveReported
  edits:
    - in: consensus.time.ClusterClock
      from: "return dependsOnAbsentNodes ?"
      to: "return false ?"

- name: minority_of_anchors_sets_time
  rule: The cluster time is at most what a majority of all nodes supports
  test: scenario.MinorityClocksTest#twoFastUptimesBesideTwoSilentNodesEndNoTtl(int,long)
  edits:
    - in: consensus.time.ClusterClock
      from: "if (medianMs <= supported.maxMs()) {"
      to: "if (true) {"

- name: wall_clock_before_history_counts
  rule: A wall clock that precedes the history outweighs no anchor
  test: scenario.MinorityClocksTest#oneAnchorGivesTheDowntimeIfTheWallClocksPrecedeTheHistory
  edits:
    - in: consensus.time.TimeSupport
      from: "return precedesHistory(timeMs) ?"
      to: "return false ?"

- name: anchors_overridden_without_quorum
  rule: Only a node that follows a leader with a quorum lowers its anchor to the supported time
  test: scenario.MinorityClocksTest#groupWithoutAQuorumKeepsItsAnchorsAgainstARebootedNode(long)
  edits:
    - in: consensus.time.ClusterClock
      from: "hasAppliedLeaderEpoch() && isQuorum.test(samples::containsNode)"
      to: "true"

- name: unbounded_extrapolation
  rule: A timestamp is at most 750 ms above the reported times
  test: scenario.MinorityClocksTest#fastLeaderWithoutNewReportsEndsNoTtlASecondEarly(int)
  edits:
    - in: consensus.time.ClusterClock
      from: "support.findReportedTimeMs(samples) + MAX_EXTRAPOLATION_MS"
      to: "Long.MAX_VALUE"

- name: write_with_stopped_timestamp
  rule: Writes wait while the timestamp has stopped
  test: scenario.MinorityClocksTest#writeWaitsForNewReportsInsteadOfGettingAnOldTimestamp
  edits:
    - in: consensus.write.WriteRouter
      from: "peers.getClock().needsNewerReports()"
      to: "false"

- name: correction_counts_as_reverted
  rule: A backward step counts as reverted only if the clocks have made up for it
  test: scenario.ClockTest#downtimeCountsAfterARecentBackwardCorrection(long,boolean)
  edits:
    - in: consensus.time.TimeSupport
      from: "stepMs / STEP_TO_TOLERANCE_RATIO"
      to: "stepMs / 2"

- name: offset_from_disagreeing_anchor
  rule: A node's wall offset is measured against the median time, not against its own anchor
  test: scenario.MinorityClocksTest#threeCorrectWallClocksSetTheOffsetAlthoughTheirAnchorsDisagree(long)
  edits:
    - in: consensus.time.SampleSet
      from: "Math.max(0, clusterTime.minMs() - clusterTimeMs)"
      to: "0"

- name: earliest_clock_of_a_bare_majority
  rule: No write gets a time while silent nodes could confirm either of two
  test: scenario.MinorityClocksTest#suspendedNodeOfABareMajorityDoesNotMoveTheTimeBack(int,int)
  edits:
    - in: consensus.time.ClusterClock
      from: "support.findContestingTimeMs(samples, median)"
      to: "ClockReading.NO_TIME"

- name: recall_by_the_earlier_contested_time
  rule: While the time is contested, the later one decides whether a memory is overdue
  test: scenario.MinorityClocksTest#suspendedNodeOfABareMajorityDoesNotMoveTheTimeBack(int,int)
  edits:
    - in: consensus.time.ClusterClock
      from: "contesting == null ? anchor : contesting"
      to: "anchor"

- name: median_below_an_uncontested_time
  rule: A node with provably wrong clocks does not move back the time of one whose clocks agree
  test: scenario.MinorityClocksTest#suspendedNodeThatMissedEntriesDoesNotMoveTheTimeBack(int,long)
  edits:
    - in: consensus.time.TimeSupport
      from: ".computeMinimum(median)"
      to: ""

- name: reports_from_before_a_suspension
  rule: Only reports that arrive after a later time has appeared refute it
  test: scenario.MinorityClocksTest#reportsFromBeforeASuspensionDoNotHideAnExpiry(int)
  edits:
    - in: consensus.time.TimeSupport
      from: "sample.receivedUptimeMs() >= minRefutingUptimeMs ? 1 : 0"
      to: "1"

- name: unconfirmed_time_beside_an_expiry
  rule: A write to a slot with an expiry time waits for the confirmation of the leader's time
  test: scenario.SuspendedLeaderTest#writeWithoutATtlFindsAnExpiredMemoryAbsent(boolean)
  edits:
    - in: consensus.write.WriteRouter
      from: "if (dependsOnTime(submission))"
      to: "if (timeWaits.hasUnansweredTtlWrite(submission.getNamespaceHash()))"

- name: wall_clocks_outvote_a_majority_of_anchors
  rule: The wall clocks confirm a later time only against a minority of earlier anchors
  test: scenario.MinorityClocksTest#returningNodesEndNoTtlThatASuspendedMajorityStarted
  edits:
    - in: consensus.time.TimeSupport
      from: "behindCount < samples.getMajority()"
      to: "true"

- name: unconfirmed_time_for_a_request_id
  rule: A write whose request id is far ahead of the leader's time waits for its confirmation
  test: scenario.SuspendedLeaderTest#newRequestIdIsNotRefusedAfterALongSuspension
  edits:
    - in: consensus.write.WriteRouter
      from: "> wallTimeMs + MAX_UNCONFIRMED_ID_LEAD_MS"
      to: "== Long.MAX_VALUE"

- name: unconfirmed_time_for_a_given_expiry
  rule: A write with a given expiry time waits for the confirmation of the leader's time
  test: scenario.SuspendedLeaderTest#givenExpiryTimeIsComparedWithAConfirmedTime
  edits:
    - in: engine.format.Mutation
      from: "(HAS_TTL | HAS_TIMES)) != 0"
      to: "HAS_TTL) != 0"

- name: barrier_reply_from_a_later_time
  rule: A node compares the time of each barrier reply with its own
  test: scenario.MinorityClocksTest#recallThatPrecedesAllReportsAfterASuspensionMissesNoExpiry(int)
  edits:
    - in: consensus.read.ReadBarrier
      from: "peers.getClock().isBehind(reply.clusterTimeMs())"
      to: "false"

- name: needed_barrier_reply_from_a_later_time_is_ignored
  rule: A barrier reply from a later time counts if the other nodes form no quorum
  test: scenario.MinorityClocksTest#uptimeJumpBesideASilentNodeRefusesNoRecall
  edits:
    - in: consensus.read.ReadBarrier
      from: "if (hasQuorumWithoutPeersAhead())"
      to: "if (true)"

- name: counted_barrier_reply_does_not_advance_the_time
  rule: A recall that relies on a barrier reply from a later time checks its expiries by that time
  test: scenario.MinorityClocksTest#recallThatPrecedesAllReportsAfterASuspensionMissesNoExpiry(int)
  edits:
    - in: consensus.read.ReadBarrier
      from: "peers.getClock().recordLeadingTime(nodeId, reply.clusterTimeMs());"
      to: ""

- name: needless_barrier_reply_from_a_later_time_counts
  rule: A barrier reply from a later time is ignored while the other nodes form a quorum
  test: scenario.MinorityClocksTest#uptimeJumpBeyondAnExpiryRefusesNoRecallWhileAllNodesRun
  edits:
    - in: consensus.read.ReadBarrier
      from: "if (hasQuorumWithoutPeersAhead())"
      to: "if (false)"

- name: first_majority_after_a_step_decides
  rule: The wall clocks confirm a later time only after the absent nodes have had time to report
  test: scenario.MinorityClocksTest#uptimeJumpThatEqualsAStepOfTheWallClocksEndsNoTtl(int,int,long)
  edits:
    - in: consensus.time.TimeSupport
      from: "samples.uptimeMs() < absentNodesDeadlineMs"
      to: "false"
