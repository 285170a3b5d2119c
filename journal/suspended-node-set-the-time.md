# One suspended machine moved the time back

**Found by** a model that tested the core. It is a regression of [the fix for a minority's uptime](minority-uptime-ends-ttls.md).

**How it showed.** Two of five nodes were cut off, and a third was suspended for 45 s with both clocks. Expired memories were
returned, and new writes were 45 s in the past. After the heal the time jumped forward, and a TTL of 40 s ended after 5 s.

**Cause.** Three nodes support only the earliest of their times, so the two correct nodes lowered their anchors. The two that had been
cut off later outvoted them.

**Fix.** Two machines whose clocks both ran ahead give the same readings, and following the later time would then end TTLs early. So
while the silent nodes could confirm either time, no anchor moves and no node accepts writes. On real processes, the
suspended node still returned an expired memory, so recalls now judge expiry by the later time.

| Option | Result |
|---|---|
| Make the lowered time final | Rejected on paper: once its wall clock is corrected, the suspended node looks like one whose uptime stopped later. |
| Refuse only writes with a TTL | Built. The others got a time 45 s in the past, which the invariant `TimestampsCountElapsedTime` refuses. |

**Test.** `MinorityClocksTest.suspendedNodeOfABareMajorityDoesNotMoveTheTimeBack`, with a mutation. Two cases of
`twoFastUptimesBesideTwoSilentNodesEndNoTtl`, in which four of five nodes are faulty, now expect the wait.

**Cost.** With as many nodes silent as the cluster tolerates, a suspension of over 0.5 s on a further one stops writes until its wall
clock is corrected or a silent node returns.
