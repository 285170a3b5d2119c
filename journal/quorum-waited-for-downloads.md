# The quorum waited for snapshot downloads

A model that ran random simulations found that seeds 127383 and 171243 miss the liveness check's 5.04 s.

**Symptom.** A node that the quorum needed was still behind, and the epoch rose every 1.2 s. Neither run hangs. Each download advanced through
the leader's step-downs, and ended within 0.5 s after the check had failed. Both seeds fail after the same number of events on the parent of 8cf16cb6, so
[loading before the commit](download-replaced-snapshot-before-load.md) is not the cause.

## Seed 171243: fixed

**Cause.** The new leader offered its snapshot to one current and two stale nodes at once. The three downloads shared its snapshot thread and took over 4 s,
although only the current node's could complete a quorum.

**Fix.** A leader offers a stale node no snapshot until it has committed an entry of its epoch. The needed download takes 2.2 s instead of 4.5 s, and the seed passes.

**Test.** `QuorumDownloadTest`, and the mutation `stale_node_downloads_before_first_commit`.

**Cost.** A stale node's download starts after the first commit: typically one heartbeat later, or after the needed downloads. That includes an
unverified node while it acts as stale. A download that is already running continues, and still competes. Not measured on real processes.

## Seed 127383: fixed later

**Cause.** All five nodes were unverified, only two had the longest log, and both were at the longest backoff. Each learnt a higher epoch from a pre-vote reply,
and waited a second for a rival that had given up. The election began 3 s after the faults had ended, and the downloads took 2.3 s. This is the
[cost of the rule against an election livelock](election-backoff.md#the-tail-was-a-livelock).

**Attempt.** Campaign despite the higher epoch if all nodes grant the pre-vote. The seed then passes, but a rival whose round has timed out behind a slow fsync also grants.
Seeds 0 to 299 of `SlowElectionTest`'s procedure with fsyncs of 500 ms:

| Rule | Median | 90th percentile | Maximum | Above 6 s |
|---|---|---|---|---|
| Present | 3,370 ms | 4,150 ms | 8,490 ms | 18 |
| Attempt | 3,180 ms | 4,930 ms | 10,790 ms | 14 |

That result is mixed, and the gain is about a second in a rare state, so the rule stays.

[Later changes](election-backoff.md#unless-all-voters-grant) adopted it, and `ElectionBackoffTest` passes.

## Step-downs during a needed download: fixed

A model that tested real processes once saw a needed node install three snapshots from three leaders, during an outage of 23 s. `SlowDownloadTest.leaderStaysWhileTheDownloadThatItsQuorumNeedsAdvances` showed the step-down; the repeated download was not reproduced.
A node that downloads acknowledges no entry, so its leader steps down, and a successor with a later snapshot causes another download. In the two seeds, the same node won
again and no download restarted.

Counting every download as contact would keep the leader, but one that reaches only one follower and the downloading node would then stay for the
whole download, although the other nodes could elect one that commits at once. So two hints travel with every message. A node says that it downloads while it has stored a chunk within 1.8 s, or loads the snapshot.
Every node says whether it reaches a current majority without such nodes. The leader counts a download only if no peer does. A stalled download keeps no leader, because another source may work.
`SlowDownloadTest` has the three cases, each with a mutation. It was not run on real processes.
