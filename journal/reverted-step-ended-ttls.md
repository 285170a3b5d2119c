# A reboot that corrected the clocks ended TTLs

**Found by** a model that tested the core. It is a regression of [the fix for lost downtime](downtime-after-clock-correction.md).

**How it showed.** All clocks were wrongly stepped back by an hour. After a reboot of 60 s with correct clocks, a memory was gone
1,700 s early.

**Cause.** A step counted as reverted only if the remaining downtime was within 1% of it.

**Fix.** A step back by S and a downtime of S + d give the same readings as a reverted step and a downtime of d. Every threshold for d
leaves a loss above it, so the step now always counts as reverted if the clocks have made up for it. A shorter downtime counts in full.

**Test.** `ClockTest.rebootThatRevertsARecentStepCountsOnlyTheDowntime`, with steps of an hour and of 20 s.

**Cost.** Half of the earlier fix is undone: after such a downtime, or the restore of a backup from that hour, TTLs are longer by the
step. `ClockTest.downtimeAboveARecentBackwardCorrectionCountsInFull` is expected to fail.
