# A wiped node of a grown cluster heard too few peers

**Problem.** A node with an empty disk refuses tokens until it has the revocations of enough peers to form a majority. It counted by its configuration file until it had applied the membership.
In a cluster that had grown from three nodes to five, one peer sufficed. Five nodes tolerate two lost disks, so that peer could be empty too, and both then accepted a revoked token of an outdated tokens file.

| Option | Verdict |
|---|---|
| Wait until the disk is `current` | It needs a quorum, and an operator needs the status of such a node most when there is none. |
| Always wait for two peers | With three nodes and one machine down, the wiped node would refuse its status although nothing is unknown. |
| Each peer says whether its own list is complete | The cleanest rule, but a new field, and the previous release's nodes never set it. |
| Take the size from the generations | Chosen. Every message carries them, and each added node has one. |

A peer with a `stale` disk may have lost the generations too, so until another has reported, the node needs two peers. Removed ids still count, which only makes the node wait until it has caught up.

`LostRevocationsTest.wipedNodeOfAClusterThatHasGrownToFiveNeedsTwoPeers` and two mutations check both halves.
