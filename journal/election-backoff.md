# Election backoff on slow disks

`SlowElectionTest` failed with 500 ms fsyncs after unrelated changes altered its schedules. The trace showed a candidate that
won, and was deposed at once by a rival that had started while the replies were in flight. That short leadership reset every
node's backoff, so the elections began again at the shortest wait.

The count of elections is now reset only when a leader still exists 1.8 s after the node's last election.

Seeds 0 to 299 of the test's procedure, as the 90th percentile in ms and the runs without a leader after 15 s:

| fsync | Release 0.1.0 | Before | After |
|---|---|---|---|
| 150 ms | 3,260; 0 | 3,260; 0 | 2,700; 0 |
| 250 ms | 6,910; 0 | 6,910; 1 | 5,950; 0 |
| 500 ms | 10,530; 10 | 10,530; 12 | 10,290; 7 |

So the release had the same tail, and most of it remained at 500 ms. With 7 failures in 300, about one change of the schedules in
five would have failed the test's ten seeds.

## The tail was a livelock

In a run without a leader, two candidates were always in flight. A third node learnt the newer one's epoch from a pre-vote reply,
campaigned above it, and its refusal deposed that candidate at the moment of its victory. The same then happened to the third node.

| Option, on the same 300 seeds | 150 ms | 250 ms | 500 ms |
|---|---|---|---|
| Adopt a pre-vote reply's epoch only when campaigning (our first guess) | 2,290; 0 | 4,500; 0 | 8,830; 8 |
| Double the longest backoff | 2,700; 0 | 6,450; 0 | 9,870; 10 |
| Both | 2,290; 0 | 4,500; 0 | 9,110; 11 |
| **Back off when a pre-vote reply reveals a higher epoch** | 2,450; 0 | 3,180; 0 | 3,850; 0 |

The slowest run at 500 ms now takes 9,590 ms. The rule applies only after three elections without a stable leader, so it does not
delay an ordinary failover.

It has a cost. One of 10,000 seeds on a later schedule missed the liveness check's 4.68 s by about 0.3 s: the rule added 0.93 s for a
rival that had already given up, and three downloads from one source then needed 1,056 reads of 3 ms. Backing off only after a
refusal gave 2,520, 3,600 and 5,560 ms above, with no timeout, but that seed still failed: the downloads then began on a snapshot
that was being replaced, and its 694 obsolete requests went through the store.

Answering those without the store changed nothing alone. With the narrower rule it made the seed pass, but that rule fails
`nineOfTenElectionsEndWithinTwelveFsyncs`. Waiting for the rival without raising the backoff failed both. So the rule stays, and this
miss is not fixed. [Seed 127383](quorum-waited-for-downloads.md) shows it.

## Unless all voters grant

A later change of the schedules made seed 23 miss the same deadline: the only electable node waited 0.92 s for a rival that had given up, although all four peers had granted its pre-vote. A candidate
refuses pre-votes until its round times out. So the node now starts its backoff as before, but campaigns at once if the remaining replies make the pre-vote unanimous. Unlike the narrower rule above, this never acts
before the rival's reply has arrived, and `SlowElectionTest` passes. The percentiles were not measured again. While a node is down, the wait remains.

## Lasting partial partitions

No test required progress while links stay broken. `PartialPartitionTest` breaks half of the directed links outside a fully connected
majority, and requires writes before, during and after a handoff. It found no failure.

## A candidate granted against itself

The remaining slow elections had one pattern. A candidate's round counted as timed out after 150 ms, because a rival's epoch had reset its count of unfinished rounds, while its backoff was over a second. It then granted a
rival's pre-vote, which looked unanimous, and was deposed just before its votes arrived. A candidate now refuses pre-votes until its own backoff has ended.

Seeds 0 to 999 with fsyncs of 500 ms:

| Rule | Median | 90th percentile | 99th | Maximum | Above 6 s |
|---|---|---|---|---|---|
| Before | 3,250 ms | 5,420 ms | 9,180 ms | 11,550 ms | 63 |
| After failed elections, wait for the replies of all reachable voters (a wrong guess: the rival's reply was a grant) | 3,090 ms | 5,190 ms | 9,460 ms | 17,670 ms | 68 |
| **Refuse during the backoff** | 3,390 ms | 3,830 ms | 5,920 ms | 7,480 ms | 7 |
| Both | 3,370 ms | 3,760 ms | 5,710 ms | 6,400 ms | 5 |

Both together were not worth a second mask and a timeout. At 150 and 250 ms the 90th percentile moved from 2,550 to 2,350 ms and from 3,210 to 3,420 ms. At 800 ms it stays near 11 s, because a round then outlasts the longest
backoff; real nodes add their measured fsync, which this procedure hides. In the seven slow runs that remain, the three that we traced had a rival that campaigned during a round whose epoch it already knew.

The unanimous pre-vote also needs only the reachable voters now, and a majority, so a node that is down no longer causes the wait.
