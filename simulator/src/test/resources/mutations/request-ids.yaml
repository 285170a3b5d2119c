- name: evicted_id_is_new
  rule: An evicted UUIDv7 request id is refused
  test: scenario.LateRetryTest#retryOfEitherFormIsRefusedAfterAHandoffASnapshotAndARestart
  edits:
    - in: engine.store.EvictedUuids
      from: "intervals.containsTime(layout.getSlot(fingerprint), timeMs) ||"
      to: ""

- name: no_fingerprints
  rule: An evicted request id without a time is refused
  test: scenario.LateRetryTest#retryOfEitherFormIsRefusedAfterAHandoffASnapshotAndARestart
  edits:
    - in: engine.store.RequestIdPartition
      from: "fingerprints.addFingerprint(fingerprint, writtenAtMs, policy);"
      to: ""

- name: stored_fingerprint_is_new
  rule: A fingerprint that only the snapshot holds is refused
  test: scenario.LateRetryTest#nodeThatDownloadsItsFingerprintsRefusesARetry
  edits:
    - in: engine.archive.RunSet
      from: "run.containsKey(key, firstDay)"
      to: "false"

- name: fingerprints_expire_by_default
  rule: A fingerprint outlasts the retention of results
  test: scenario.LateRetryTest#retryIsRefusedAtClusterVersion1
  edits:
    - in: engine.store.EvictionPolicy
      from: "> settings.fingerprintRetentionMs()"
      to: "> 0"

- name: one_eviction_watermark
  rule: A new UUIDv7 is refused only within an evicted interval
  test: scenario.LateRetryTest#clientThatIsBehindIsRefusedOnlyWithinAnEvictedInterval
  edits:
    - in: engine.store.EvictedIntervals
      from: "return index >= 0 && second <= getLastSecond(intervals.getLong(index));"
      to: "return true;"

- name: shortest_gap_closed
  rule: Old gaps between evicted intervals close before recent ones
  test: scenario.LateRetryTest#clientThatIsBehindIsRefusedOnlyWithinAnEvictedInterval
  edits:
    - in: engine.store.EvictedIntervals
      from: "/ Math.max(1, ageMs)"
      to: ""

- name: future_time_evicted
  rule: An evicted interval covers no time that a correct clock has yet to reach
  test: scenario.LateRetryTest#evictedIdOfAClientThatIsAheadBlocksOnlyItself
  edits:
    - in: engine.store.EvictionPolicy
      from: "return requestTimeMs + MS_PER_SECOND <="
      to: "return 0 <="

- name: deferred_id_is_new
  rule: An evicted UUIDv7 is refused before an interval covers it
  test: scenario.LateRetryTest#evictedIdOfAClientThatIsAheadBlocksOnlyItself
  edits:
    - in: engine.store.EvictedUuids
      from: "|| isDeferred(fingerprint, timeMs)"
      to: ""

- name: fingerprints_outside_max_memory
  rule: At cluster version 1, fingerprints count towards max-memory
  test: scenario.LateRetryTest#fingerprintsFillTheMemoryButLeaveRoomForAForgetWithAUuid7
  edits:
    - in: engine.store.EngineState
      from: "+ (countsFingerprints ? getFingerprintBytes() : 0)"
      to: ""

- name: unchanging_write_is_free
  rule: A write that changes no memory still needs room for its fingerprint
  test: scenario.LateRetryTest#fingerprintsFillTheMemoryButLeaveRoomForAForgetWithAUuid7
  edits:
    - in: engine.WriteTask
      from: "isUnchanged && !canAddBytes(state, command, fingerprintBytes, 0)"
      to: "false"

- name: recent_step_trusted_for_eviction
  rule: A recent forward step of the clocks does not make the time of a request id past
  test: scenario.LateRetryTest#idsEvictedDuringAClockStepDoNotBlockTheirTime
  edits:
    - in: engine.store.EvictionPolicy
      from: "Math.min(wallClockMs, stableWallClockMs)"
      to: "wallClockMs"
