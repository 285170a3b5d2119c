# The cluster version

## Problem

Each of the three releases had its own message version and required equality, so every upgrade stopped the whole cluster, with no way back. Every planned
change of a format would have done so again. [The protocol](../docs/internals/protocol.md#the-cluster-version) describes the result.

## Decisions

**The mark spreads by gossip, and nobody waits for all marks.** The design on paper had the leader collect a durable mark from every member before it commits
version 2. That needs a special case for a new cluster with a node that has not started, another for replaced machines, and still needs "mark before you store" for empty and old
disks. That last rule alone gives the safety: every message carries its sender's mark, the receiver records it first, and the WAL keeps the order. Marked
nodes and earlier builds refuse each other, which is a partition. What "all members" gave is availability and a clear answer, and both moved into the command: it sets the first mark only if every
node has recently reported a capable build, and answers only when every mark is durable.

The price: a node that goes back within the milliseconds between the check and the arrival of the mark is cut off until it is upgraded again.

**`init-node` takes the mark from the node's file.** It first marked every disk, and so finalized an existing cluster of version 1 whose nodes were all stopped. It cannot ask them. Never marking would
start every new deployment at version 1. A marker file beside the configuration proves nothing, since the release ignores it. `"version": 2` in the configuration does: the release refuses that file, so it has never run such a cluster.

**A lagging node does not claim the cluster's version.** The command returns when all disks are marked, and a follower that had not applied the entry yet answered `UPGRADE_REQUIRED`, which no client retries.
A node that is marked, or serves no recalls and so may have heard no peer, now answers `REPLICA_BEHIND`.

**The version is a field of the replicated settings, not an entry type.** The settings already change on an idle engine at one index, and travel in the snapshot's summary and the digest. A new
cluster's first entry carries version 2, so it has no window at version 1 and no index moves. The snapshot's metadata repeats it, only so that a backup's header can
name it: release 1da26b19 would otherwise install such a backup and fail at its start.

**The mark is the version field of the WAL's batches.** Release 1da26b19 checks that field before it changes any file, and its message names the cause. A separate file would be
ignored, and could be lost apart from the data that it guards.

**Trailing bytes carry the capabilities.** The release ignores the end of both the hello and each message. A marked node raises the message version in its hello, so the old build logs the cause itself.

## Tests

- `ClusterUpgradeTest`, with 11 mutations in `upgrade.yaml`. Two mutants first survived. One test's only history leader ran the earlier build. In the other, the leader
  raised a lowered version again before the assertion, so the test now reads the version at the entry.
- Four of eleven random seeds start at version 1. Three of them change builds in both directions and finalize among the other faults, and must end at version 2.
  The simulator's earlier build is today's code with a lower limit, so it shows nothing about the real formats.
- Three real nodes of 1da26b19 were upgraded, one went back and forward, and digests were equal before and after the finalization. The old build then refused the disk
  ("has format version 3"), and on an empty disk the peers ("message format version is 6, expected 5").

## Found on the way

The extra fsync moved the simulator's random numbers, and two cases of `ForkTest` failed. They declare an empty disk current before it has heard of its node's earlier override. The two
generations then differ only in random bits, so the second override is undone in half of all runs. The tests now let the node hear its peers first. An operator repeats the command.
