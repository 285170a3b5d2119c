# A resumed node returned and updated an expired memory

**Found by** a model that tested the core, with random clock faults.

**How it showed.** Two of five nodes were cut off just as a third was suspended for 6 s with both clocks. After it resumed, that node
returned a memory 5 s after its expiry. As the leader, it also acknowledged an update of it.

**Causes.** The node ages its samples by its own uptime, so those of the silent nodes seemed recent, and outvoted the two new reports.
A leader can also read a client's write before any report, and only writes with `ttl_ms` waited for a confirmation of its time.

**Fix.** Only samples that arrive 0.5 s after a later time has appeared refute it. Writes to a hash slot that may have a memory
with an expiry time wait for the confirmation too.

| Option | Result |
|---|---|
| Discard all samples when a peer's uptime has advanced more than the local one | Rejected on paper: one fast uptime would discard them continuously, and reports that were queued during the suspension would still count. |
| Confirm the time for every write | Not built: many scenarios append on an isolated leader, and every write would take a further round trip. |

**A wrong guess** was that an early timestamp then changes only the reported times. Another model found two more results: a given
`expires_at_ms` in the past seemed to be in the future, and after 400 s a new UUIDv7 got the final `INVALID_ARGUMENT`. Such writes
now wait too (`givenExpiryTimeIsComparedWithAConfirmedTime`, `newRequestIdIsNotRefusedAfterALongSuspension`).

**The fix was incomplete for recalls too.** The first script paused the process, so the kernel queued the peers' reports. With their
packets dropped, as for a real virtual machine, a barrier reply arrived before any report, and 7 to 11 of 30 gets returned the memory.
A reply now carries its sender's time, and a node that is over 0.5 s behind it does not count it
(`recallThatPrecedesAllReportsAfterASuspensionMissesNoExpiry`). Raising the node's own time to the reply's was rejected on paper: one
fast peer of three would then block recalls.

**Probed recalls use no barrier,** so they still returned the memory. A report's context hash now covers the peers whose last reported time is
over 0.5 s behind the reporter's. No node counts itself, so equal contexts show that the serving node is not among them
(`probedRecallThatPrecedesAllReportsAfterASuspensionMissesNoExpiry` and `newReportsOfAResumedNodeDoNotConfirmItsProbedResult`, each with a mutation).
The report's format is unchanged, so the fix also covers existing clients. A probe now reads the uptime. Nodes that hear different peers,
as with a broken link or reports that take over 275 ms, do not confirm each other, and those recalls take the barrier. Speed was not measured.
The rule masked the mutation `probe_context_without_history`, whose test now also compares the contexts without the lagging peers.

| Option for probes, rejected on paper | Reason |
|---|---|
| A time field in the report | It needs new commands, and existing clients would keep the bug. |
| The time, rounded to 0.5 s, in the context | Reports would differ twice a second in a healthy cluster. |
| A reporter refuses a namespace that has an overdue memory | A reporter that lags does not know the memory. |
| The barrier for every namespace with a TTL | It adds a round trip in a healthy cluster. |

**Tests.** `MinorityClocksTest.reportsFromBeforeASuspensionDoNotHideAnExpiry` and
`SuspendedLeaderTest.writeWithoutATtlFindsAnExpiredMemoryAbsent`, each with a mutation.

**Cost.** One more round trip for those writes, and for all writes while one with a TTL is unanswered. If both clocks of a node jump
ahead, or a minority's anchors disagree with one whose clocks agree, writes wait for about 0.75 s. Neither was timed.
A third model measured the recalls on three nodes: they waited 0.6 to 0.8 s after such a jump. Beside a silent node, an uptime step of 0.6 to
0.7 s caused a gap of 1.2 s, and a jump of both clocks beyond a memory's TTL refused its recalls throughout. c1a6d1b refused none of these.
The simulator shows that gap while the silent node's last report is still recent, as the expected failure
`MinorityClocksTest.uptimeJumpBesideASilentNodeRefusesNoRecall`. No fix was attempted: the correct node cannot tell that reply from one after its own suspension. [A later fix](recalls-refused-beside-a-later-time.md) narrowed this.

The barrier's rule masked the mutations `recall_by_the_earlier_contested_time` and `reports_from_before_a_suspension`. Their tests now also
assert that a probed recall gets no result.
