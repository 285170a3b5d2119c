# Downtime after a clock correction

**Found by** a model that recorded histories.

**How it showed.** Three machines booted 80 s ahead and were corrected. After 42 s with all of them off, and after a restore, a memory
with a TTL of 35 s was still returned, and its `expires_at_ms` had moved by 70 and 80 s.

**Cause.** For an hour after a step, the downtime was computed with both the old and the new offset, and the smaller absolute value won.
So any downtime above half of a backward step looked like a revert of that step.

**Fix.** `TimeSupport.convertWallClock` uses the offset in force. It assumes a revert of a backward step only if the clocks read just
past the time before it, by at most 1% of the step.

| Option | Result |
|---|---|
| Always use the offset in force | Rejected on paper. Clocks that are wrongly a day behind, and right again after a reboot, would end a day of TTLs. `rebootThatRevertsARecentStepCountsOnlyTheDowntime` forbids that loss. |
| Assume a revert whenever it leaves a positive downtime | Rejected on paper: the restore above came after more than 80 s. |
| Assume it only for a short downtime | Chosen. |

**What remains.** A step back by S with a downtime of S + d gives the same readings as a reverted step with a downtime of d. No rule
is right in both. For d up to S / 100, the cluster keeps the data, and TTLs are longer by S. Above that, a reverted step counts as
downtime, as any clock that is ahead after a full reboot does.

**Test.** `ClockTest.downtimeCountsAfterARecentBackwardCorrection` fails on c1a6d1b, for reboots and restores.
