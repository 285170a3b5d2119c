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

So the release had the same tail, and most of it remains at 500 ms. An untested explanation: a pre-vote reply reveals a
candidate's epoch before its request arrives, and the receiver then refuses the lease because the epoch is no longer new.
