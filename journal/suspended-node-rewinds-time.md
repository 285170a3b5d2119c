# A suspended node that had missed entries moved the time back

**Found by** a model that tested the core. It is a gap in [the earlier fix](suspended-node-set-the-time.md).

**How it showed.** One of three machines was suspended for 30 s, and another died 5 s later. The correct leader moved its time back
to the last entry. It returned a memory 18 s after its expiry, and a new TTL of 20 s ended after 5 to 11 s.

**Cause.** A node whose clocks precede the last entry supports any time, so no time was contested. Its anchor still counted in the
median, and its wall clock broke the tie. The twin is a suspended node whose two clocks disagree.

**Fix.** A time is also contested if it is ahead of the median. If a majority's wall clocks show it, and only a minority has earlier
anchors, the nodes adopt it.

| Option | Result |
|---|---|
| Omit such anchors from the median | Rejected on paper: it misses the twin, and one fast uptime beside a frozen one would decide. |
| Never go below the supported time | Rejected on paper: after a step of a majority's wall clocks, one node with two fast clocks would end TTLs. |
| Only contest | Built. Correcting the wall clocks of two suspended nodes did not end the wait, and two existing tests found no leader. |
| Adopt whatever a majority's wall clocks show | Built. It ends the TTLs that a suspended majority has started; that is now a mutation. |

**Tests.** In `MinorityClocksTest`, `suspendedNodeThatMissedEntriesDoesNotMoveTheTimeBack` and
`returningNodesEndNoTtlThatASuspendedMajorityStarted`, each with a mutation. The new rule masked two older mutations, so their tests
also run with a difference under 0.5 s.

**Cost.** In that situation writes wait until the wall clock is corrected or a silent node returns.
