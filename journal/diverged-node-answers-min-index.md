# A diverged node answered recalls with `min_index`

**Found by** a model that compared the documented limits with the promises. Another checked the argument that no fix exists.

**How it showed.** After `declare-current` had forked the history, the node with the lost writes reached two of the other four. It logged
`HISTORY_CONFLICT`, but kept running, and answered `min_index` from its own history.

**Cause.** Only a contradicting majority stops a node, and such a recall asks no peer.

**Partial fix.** A node that any peer contradicts refuses `min_index` with `NO_QUORUM` while it has no quorum. The side with the quorum is not affected.

**Not fixed.** An isolated node has seen nothing that separates a fork from a partition, in which it must answer. Refusing after each restart until
a majority is reached was rejected on paper: it misses the node that kept running, and takes away the only way to read a lone surviving disk.

[The arguments](moved-disks-and-forks.md#why-two-kinds-of-fork-stay-unreported-reasoned) for the two unreported forks hold too. In the first,
the disk equals one that must be truncated in an ordinary election. The second needs a record that grows with the number of elections.

**Tests.** `ForkTest.contradictedNodeWithoutAQuorumRefusesMinIndex`. `isolatedDivergedNodeRefusesMinIndex` is expected to fail.

**Cost.** After a fork, an intact node that has met the diverged one also refuses `min_index` in a minority partition, until either of them starts again.
