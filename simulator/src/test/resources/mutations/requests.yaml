- name: recalls_execute_out_of_order
  rule: A recall executes after the earlier recalls of its connection and namespace
  test: request.OrderTest#recallWithMinIndexWaitsForTheRecallBeforeIt
  edits:
    - in: server.request.RecallScheduler
      from: "recall.predecessor != null"
      to: "false"

- name: recall_overlaps_earlier_write
  rule: A recall starts after the earlier writes of its connection and namespace
  test: request.OrderTest#recallWithMinIndexIncludesTheForwardedWriteBeforeIt
  edits:
    - in: server.request.NamespaceOrder
      from: "last.started && canOverlap(last, request)"
      to: "true"

- name: min_index_not_raised
  rule: A recall with min_index includes the earlier writes of its connection
  test: request.OrderTest#recallWithMinIndexIncludesTheForwardedWriteBeforeIt
  edits:
    - in: server.request.PendingRecall
      from: "Math.max(minIndex, index)"
      to: "minIndex"

- name: unknown_outcome_is_overtaken
  rule: Requests behind a write that may still commit are refused
  test: request.OrderTest#recallBehindAnUnknownOutcomeIsRefused
  edits:
    - in: server.request.NamespaceOrder
      from: "later.followsUnknownOutcome = true;"
      to: ""

- name: unknown_outcome_is_decided_at_once
  rule: A connection's later requests are refused until a write with an unknown outcome is decided
  test: request.OrderTest#recallThatIsReadAfterAnUnknownOutcomeIsRefusedUntilTheDecision
  edits:
    - in: consensus.write.WriteBarrier
      from: "decidedCount >= writeNumber"
      to: "writeNumber > 0"

- name: write_barrier_is_answered_before_the_log_is_applied
  rule: A leader answers a write barrier only once it has applied all that it had appended
  test: request.OrderTest#recallAfterAnUnknownOutcomeWaitsForTheLeadersLog
  edits:
    - in: consensus.write.WriteRouter
      from: "position.isAtLeast(acceptedBarriers.getFirst().logEnd)"
      to: "position != null"

- name: stopping_node_keeps_the_credit
  rule: A stopping node answers a long pipeline before it exits
  test: request.DeadlineTest#stoppingNodeAnswersALongPipelineInTime
  edits:
    - in: server.request.RequestTimeout
      from: "isStopping = true;"
      to: ""

- name: stream_keeps_its_credit
  rule: A request sent without backpressure cancels the credit of a step
  test: request.DeadlineTest#streamThatOutrunsTheNodeIsRefusedInTime
  edits:
    - in: server.request.PipelineCredit
      from: "Math.max(0, totalNanos - MAX_STEP_NANOS)"
      to: "totalNanos"

- name: refill_cancels_credit
  rule: A client that stays within its first burst cancels no credit
  test: request.DeadlineTest#clientThatRefillsADeepWindowGetsNoError
  edits:
    - in: server.request.PipelineCredit
      from: "isStream = followsStall;"
      to: "isStream = true;"

- name: burst_after_stall_is_a_window
  rule: The requests that accumulate during a stall of the node are a stream
  test: request.DeadlineTest#streamThatAStallTurnsIntoABurstIsRefusedInTime
  edits:
    - in: server.request.PipelineCredit
      from: "isStream = followsStall;"
      to: "isStream = false;"

- name: short_pipeline_earns_credit
  rule: Only a long pipeline earns credit
  test: request.DeadlineTest#shortPipelineOfSlowStepsIsRefusedInTime
  edits:
    - in: server.request.PipelineCredit
      from: "served && isLongPipeline"
      to: "served"

- name: long_pipeline_earns_no_credit
  rule: A long pipeline earns the time of each served step
  test: request.DeadlineTest#slowPipelineGetsNoErrorBesideOtherTraffic
  edits:
    - in: server.request.PipelineCredit
      from: "served && isLongPipeline"
      to: "false"

- name: backpressure_cancels_credit
  rule: A request that waited in the socket cancels no credit
  test: request.DeadlineTest#pipelineThatOutgrowsItsFirstBurstGetsNoError
  edits:
    - in: server.request.PipelineCredit
      from: "nowNanos - backpressureEndNanos >= 0"
      to: "true"

- name: unread_replies_count_towards_timeout
  rule: The time in which a client does not read is credited
  test: request.DeadlineTest#timeInWhichTheClientDoesNotReadDoesNotCount
  edits:
    - in: server.request.PipelineCredit
      from: "totalNanos += durationNanos;"
      to: ""

- name: socket_backlog_gets_new_timeouts
  rule: After a timeout, the requests that waited in the socket are refused
  test: request.DeadlineTest#longPipelineOfRecallsWithoutAQuorumIsRefusedInTime
  edits:
    - in: server.request.RequestAdmission
      from: "request.session.transport.isInputPaused()"
      to: "false"

- name: worker_queue_never_expires
  rule: A recall that waits for a worker is refused at its deadline
  test: request.DeadlineTest#recallsThatWaitForAWorkerAreRefusedInTime
  edits:
    - in: server.request.RecallScheduler
      from: "workers.removeIf(this::collectIfExpired);"
      to: ""

- name: refusal_leaks_admission
  rule: A refused request releases its admission
  test: request.DeadlineTest#shortPipelineOfSlowStepsIsRefusedInTime
  edits:
    - in: server.request.RequestScheduler
      from: "admission.removeRequest(request);"
      to: "if (served) { admission.removeRequest(request); }"

- name: namespace_share_is_unlimited
  rule: A namespace gets a share of each round
  test: request.IsolationTest#busyNamespaceDoesNotDelayOthersOnItsConnection
  edits:
    - in: server.request.RecallQueue
      from: "chargeShare(getNamespaceShare(recall), elapsedNanos);"
      to: ""

- name: connection_share_is_unlimited
  rule: A connection gets a share of each round
  test: request.IsolationTest#pipelineOnManyNamespacesDoesNotDelayOtherConnections
  edits:
    - in: server.request.RecallQueue
      from: "chargeShare(recall.session.share, elapsedNanos);"
      to: ""

- name: namespace_takes_all_workers
  rule: One namespace never occupies all workers
  test: request.IsolationTest#scansOfOneNamespaceLeaveAWorkerForOthers
  edits:
    - in: server.request.WorkerQueue
      from: "int minRunningCount = maxWorkersPerNamespace;"
      to: "int minRunningCount = Integer.MAX_VALUE;"

- name: scan_starts_without_time_to_finish
  rule: A scan that has waited too long to finish gets no worker
  test: request.IsolationTest#overloadedWorkersFinishScansNearTheirCapacity
  edits:
    - in: server.request.WorkerDispatcher
      from: "recall.isTooLateForWorker(startNanos)"
      to: "false"

- name: applied_index_wakes_no_loop
  rule: An applied index wakes the loops whose conditions wait for it
  test: request.RecallConditionTest#appliedIndexWakesTheLoop
  edits:
    - in: server.request.ConditionalRecalls
      from: "return index >= awaitedIndex;"
      to: "return false;"

- name: released_recall_is_queued_last
  rule: A recall that waited for its condition precedes those that arrived later
  test: request.RecallConditionTest#releasedRecallPrecedesOneThatArrivedLater
  edits:
    - in: server.request.RecallQueue
      from: "recall.receivedNanos - first.receivedNanos < 0"
      to: "false"

- name: leader_reports_no_leader
  rule: A write that times out before the leader's next batch gets OVERLOADED
  test: request.DeadlineTest#leaderReportsATimeoutBeforeItsNextBatchAsOverload
  edits:
    - in: consensus.write.WriteRouter
      from: "view.acceptsWrites() ? Refusal.OVERLOADED : unavailability"
      to: "unavailability"

- name: memory_pauses_every_connection
  rule: A lack of request memory pauses only the connections above their share
  test: request.IsolationTest#pipelinesThatFillTheMemoryDoNotPauseASmallConnection
  edits:
    - in: server.request.RequestAdmission
      from: "session.inFlightBytes * activeConnectionCount >= maxInFlightBytes / 2 * inFlightBytes / nodeBytes"
      to: "true"

- name: request_is_read_during_suspension
  rule: A connection is not read until its suspended recalls have resumed
  test: request.DeadlineTest#requestAfterASuspensionGetsNoCreditForIt
  edits:
    - in: server.request.ClientSession
      from: "|| !suspendedRecalls.isEmpty();"
      to: ";"
