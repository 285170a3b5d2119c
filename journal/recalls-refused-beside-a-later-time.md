# A node refused all recalls while a peer's time stayed ahead

Found by the simulator: seeds 6275, 159623 and 184553 of 200,000 on 92aaf4b4 failed their liveness check. A node of a healthy majority answered every recall with `NO_QUORUM`.

**Cause.** The [fix for a resumed node](resumed-node-returns-expired-memory.md) ignored each barrier reply whose time was over 0.5 s ahead, and assumed that the
times converge. They need not: after clock faults, a node that also hears the cut-off minority takes another median. The leads were 1.4 to 3.9 s, and lasted as long as the partition.

**Fix.** Such a reply counts if the other reachable nodes form no quorum. For 2 s, the node then looks for overdue expiries by that peer's time, so a resumed node still returns no expired memory.

The first version, 9c94daf4, was committed while two of its new tests failed. One showed that a waiting recall was served once the 2 s had passed, so
such a recall now keeps the latest time that it has seen.

| Rejected on paper | Reason |
|---|---|
| Hold the reply until the local time has reached it | The leads exceed the timeout. |
| Always count it, and use its time | One node's uptime jump would block recalls although all nodes run. |

**Tests.** `MinorityClocksTest.uptimeJumpBesideASilentNodeRefusesNoRecall`, which was an expected failure, and three mutations in `clocks.yaml`. The three seeds pass.

**Cost.** Each overdue check reads one array entry for each node. A slot with an expiry between the two times is still refused, because a suspension gives the same reply:
`uptimeJumpBeyondAnExpiryBesideASilentNodeRefusesNoRecall` is expected to fail.
