# Cluster time

## Problem

Release 0.1.0 stamped each entry with the lower median of the reported wall clocks, and never let the stamp decrease. Five
real nodes under libfaketime, with `--max-memory 1m` and three wall clocks a day ahead for about seven seconds:

| Observation | Release | Now |
|---|---|---|
| A memory with a TTL of 12 h | deleted | kept; `expires_at_ms` is the same after the correction |
| A retry of a write from before the step | `REQUEST_ID_EXPIRED` | the first result |
| `updated_at_ms` of a write after the correction | 86,396 s ahead | 0 ms after the request was sent |
| A TTL of 2 s after the correction | not over after 6 s | 2.03 s |
| Two nodes stop while ahead, then a third is ahead | a day ahead | correct |

One number had two jobs. Durations need a time that never jumps, and clients need one that can be corrected.

## Options

The first three were rejected on paper.

| Option | Why not |
|---|---|
| Limit the rate at which the stamp follows the wall clocks | At 1%, a day's correction takes 100 days, in which every `created_at_ms` is wrong. |
| Let the stamp step, and shift all stored deadlines | The work grows with the number of memories, and the digests and incremental snapshots of all of them change. |
| Let the leader add its own monotonic time to the last stamp | The time without a leader is lost, and one fast clock decides. |
| Median of the uptimes, with a replicated wall offset | Chosen. No record grows, and released entries apply unchanged with the offset 0. |

Decisions within it:

- **Intervals, not points.** A reported time is late by its delay. If nodes adopted the median of such values, the cluster's
  time would lose that delay in each round. An echo of the receiver's uptime bounds the delay, and a node moves only if it is
  outside the median interval. That also removed the lag of a write's time, which had reached 97 ms. With reports delayed by
  400 to 700 ms in the simulator, the lag is 591 ms without the intervals and 0 with them.
- **The stamp still follows the wall clock within 250 ms.** `/proc/uptime` has a resolution of 10 ms. Passing each such error
  to the offset would change `expires_at_ms` at restarts, and `TimestampCheck` requires it to equal the write's time plus the
  TTL. That check and `ExpiryCheck` are unchanged.
- **`expires_at_ms` is converted when it is read.** Storing it would cost 8 bytes for each memory with a TTL, and after a
  correction it would name a time at which nothing happens.
- **`/proc/uptime`, not `System.nanoTime`.** The latter has no defined origin across processes. Under libfaketime's defaults
  it equals the faked wall clock, so a restart with another offset would have counted as a day of downtime.
- **The stable offset.** A step that lasted under an hour may be reverted. Remembering the offset before it lets a revert
  restore exact values, keeps the UUIDv7 ids of correct clients valid during a backward step, and keeps a reboot that corrects
  the clocks from counting as downtime. Its price is in [Downtime after a clock correction](downtime-after-clock-correction.md).
- **Two of three nodes.** Two clocks have no median, so the wall clocks decide between two cluster times, and the cluster time
  between two wall clocks.

## What failed

- The offset and the stamp first shared one threshold of 250 ms. Seed 1250 left an error of exactly 250 ms, at which the offset
  stayed and the stamps did not follow the wall clock, for good. The offset now changes at 200 ms.
- I assumed that a monotonic clock never decreases. libfaketime steps it unless `FAKETIME_DONT_FAKE_MONOTONIC` is set. No data was
  lost, but after a step back by a day writes timed out, because every timer was due a day later. `MonotonicClock` absorbs
  such a step, for the server's deadlines and Netty's timers.
- A JVM needs `FAKETIME_FORCE_MONOTONIC_FIX=0` with `FAKETIME_DONT_FAKE_MONOTONIC=1`, or its timed waits return at once. With
  only the first, they hang (libfaketime 0.9.10).

## A drift within the median interval

Six of 200,000 seeds on 6f37e0d (85580, 109905, 131028, 149792, 183764, 189382) never gave a write the true time. In each, the
leader of three nodes was 264 to 424 ms ahead of its healthy follower, and neither moved. A node that cannot receive keeps
echoing an old uptime, so its delay bound can be large, and the median interval then contains both times. The wall offset is a
median of exact values, and followed the other two nodes. The leader's wall clock thus looked stepped, and its stamps stayed ahead.

| Option | Result |
|---|---|
| Stop echoing old samples | Rejected on paper: a slow link gives the same interval. |
| Replace the node's own sample by the wall clocks' time | Rejected on paper: two of five nodes can still confirm each other's drift. |
| Move to the wall clock minus the offset, within the interval, if the medians confirm both | Chosen. The liveness check is unchanged. |

The cost: a wall clock error within the delay bound cannot be told from such a drift, and changes TTLs by its size, at most 0.9 s.

The correction masked the mutations `own_monotonic_clock_as_time` and `unbounded_report_delay`. Their scenarios now also run
with a wrong wall clock on the faulty node, where it does not apply.

The mutation `unverified_in_namespace_barrier` also survived. Its scenario freezes a leader, which then appended a wall offset,
and that entry blocked the recall without the rule. The scenario now withholds the clock reports from that leader.

## A frozen leader

`PerturbedScenariosTest` seed 755 froze a leader and its uptime for 15 s, while no election could start. It resumed and stamped a
write 15 s behind. Every age was measured in uptime, so its samples still seemed recent. Only its wall clock showed the gap, and
locally a freeze cannot be told from a forward step.

| Option | Result |
|---|---|
| Stamp with the wall clock | Rejected on paper: one stepped clock would end TTLs. |
| Discard the samples at a step | Insufficient: reports queued during the freeze seem to have no delay (mutation `reports_queued_during_freeze_count`). |
| A round trip before each batch | Rejected on paper: it also covers a frozen wall clock, but adds a round trip to every write. |
| Reports echo the receiver's wall clock minus uptime, and count only while that has grown by at most 500 ms | Chosen. It adds 8 bytes to a report, and one round trip after a forward step on the leader. |

## Three more ways to trust one wrong anchor

A review of 37e3929 found these with three nodes, of which one has rebooted, one has an uptime 100 s ahead, and the reports of the
third are late. Each is a scenario in `ClockTest`, in which a TTL of 60 s ended within seconds.

| Cause | Fix |
|---|---|
| The wall clock was ahead with the uptime. The median of two offsets falls back to the current offset, so the leader confirmed itself. | Count confirming nodes. One without an anchor counts only if its own wall clock agrees. |
| A rebooted leader adopted the first anchor without waiting. Its copy then completed a majority of anchors. | It waits like a follower, unless a majority confirms the time. |
| The deadline of that wait kept running without a majority, so after a pause the first anchor was adopted at once. | The wait restarts. |

If the correct anchor stayed unreachable for the whole wait, the wrong one still won. [A later rule](minority-uptime-ends-ttls.md) prevents that.

## A day ahead for 11 minutes

Three nodes with `--max-memory 1m` were created a day ahead, and took 3,100 writes from a client that was also ahead. After the
correction, and again after a restart, a start without witnesses, and a restore:

- 500 of 500 new UUIDv7 writes succeeded, and a write's time was 1 to 22 ms after its request was sent.
- A TTL of 2 s lasted 2.02 to 2.03 s, and the memory with a TTL of 12 h kept one `expires_at_ms`.
- Of the 3,100 retries, 100 got their first result and 3,000 `REQUEST_ID_EXPIRED`.

## Cost

Counted, not measured. Nothing for each memory; one read of the offset and an addition for each write and recall. Each poll of the replica reads
two more clocks, a leader's five. The median is computed when a report arrives instead of for each batch of writes. A report is 40 bytes larger.

## What remains

After all machines have rebooted, and at a restore, no clock has measured the downtime, so the wall clocks are trusted. The
same holds for a majority of virtual machines whose uptime stops: their resumption looks like a step, and extends TTLs.
