# A minority's uptime clocks ended TTLs early

**Found by** a model that compared the documented limits with the promises, and reproduced in the simulator.

| How it showed | Cause |
|---|---|
| Four machines rebooted, and the uptime of the fifth was 100 s ahead. A TTL of 120 s ended after 60 s. | One anchor outweighed all wall clocks. |
| Two uptimes were 100 s ahead, and two other nodes were down. A TTL of 60 s ended at once. | The median ran over the anchors that reported. |
| A leader with a fast uptime got no reports, and expired a memory over 1 s early. | It measured the age of the reports with the fast clock. |

**Fix.** `TimeSupport` computes the latest time that a majority of all nodes supports, and no node moves beyond it. A timestamp is at
most 750 ms above the times that a majority has *reported*, a bound that uses no local clock. Writes wait while it is reached.

Options that failed on paper:

- *Each node supports its own cluster time.* With a bare majority, one slow uptime then slows the cluster. A node whose two clocks
  disagree is provably the faulty one, so it supports any time.
- *Every node lowers its anchor at once.* A node that has not applied the latest wall offset, or one beside a single rebooted node
  with a wrong clock, would discard a correct anchor. It needs a leader's epoch and a quorum first.

The new rule masked seven mutations of older ones. Their scenarios now also run with wrong wall clocks on the other nodes, where
only the older rule protects the memory.

**Tests.** In `MinorityClocksTest`, `oneFastUptimeDoesNotOutweighTheWallClocksOfTheRebootedNodes`, `twoFastUptimesBesideTwoSilentNodesEndNoTtl`
and `fastLeaderWithoutNewReportsEndsNoTtlASecondEarly` fail on c1a6d1b.

**Cost.** Writes wait when a majority's reports are over 750 ms old, instead of 1.8 s. If a majority reboots with wall clocks that are
behind, but not before the last entry, TTLs are longer by that error although an anchor remains.
