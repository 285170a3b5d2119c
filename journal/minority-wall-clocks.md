# Two wrong wall clocks of five set the time

**Found by** two models, one that recorded histories and one that tested consensus. A third suspected the restore by reading.

**How it showed.** Two of five wall clocks were a day ahead, and two other nodes were silent. `created_at_ms` was then a day ahead,
and a memory with an `expires_at_ms` in an hour was acknowledged and absent at once. The error stayed when one node returned.
A restore that started with those three nodes ended a TTL of 12 hours.

**Cause.** `SampleSet` took each median over the nodes that had reported, so two of three decided. With four, the tie went to the
offset in force, which was the wrong one.

**Fix.** The medians of wall clocks run over all configured nodes. A silent node counts for the offset in force, and for the earliest
time when a downtime is derived. If the silent nodes could change that downtime, the leader waits 0.9 s for them.

**Tests.** `MinorityClocksTest`: `twoWrongWallClocksBesideTwoSilentNodesKeepTheOffset`, `offsetMovesOnlyAsFarAsEachNodeOfAMajoritySupports`
and the two scenarios with a restore fail on c1a6d1b.

**Cost.** With two nodes down, the offset follows a correction only once all three remaining clocks have made it. A restore with
only three nodes takes the earliest of their clocks, so one that is behind extends TTLs. That state equals two clocks that are ahead.
