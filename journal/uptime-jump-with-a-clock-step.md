# A wall clock step with an equal uptime jump ended TTLs early

**Found by** a model that read `TimeSupport.isConfirmedByWallClocks`. Another reproduced it in the simulator; it was not run on real processes.

**How it showed.** All wall clocks were stepped by 100 s, and the uptime of one node jumped by as much. A TTL of 60 s ended at once,
on three and on five nodes, although all nodes were running.

**Cause.** A step discards a node's samples, and it decided as soon as a majority had reported again. In a bare majority that includes the
faulty node, the correct anchors are a minority of all nodes, so the wall clocks outvoted them.

**Fix.** If the anchors of a majority have not reached the median, the time counts as contested until all nodes have reported, for at most 0.9 s.

**Test.** `MinorityClocksTest.uptimeJumpThatEqualsAStepOfTheWallClocksEndsNoTtl`, with a mutation.

**Cost.** While as many nodes are silent as the cluster tolerates, writes wait about 1 s longer after another node's uptime was frozen. It was not timed.

**Not fixed.** If the other nodes stay silent, the TTL still ends early (`uptimeJumpThatEqualsAStepBesideASilentNodeEndsNoTtl`, expected to fail).
The readings then equal those after a suspension of the correct nodes whose wall clocks have been corrected, where the later time is right
(`suspendedNodeOfABareMajorityDoesNotMoveTheTimeBack`). Waiting for a silent node would be safe in both cases. It was rejected on paper, because
an ordinary suspension would then stop all writes until that node returns, to guard against three simultaneous faults of which two are of equal size.
