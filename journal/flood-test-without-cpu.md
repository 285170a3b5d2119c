# A flood test failed on a node without CPU

`BadInputTest.boundsClientsThatNeverReadTheirRecalls` failed now and then on a loaded machine. A model reproduced it by stopping the node with
SIGSTOP for 50 to 88% of the time, in periods of 40 to 170 ms: six of eight cases timed out while they waited for an eviction.

**Cause.** The test was wrong. It sent its 4,000 recalls once, and needed the node to encode more replies than its budget and the sockets hold
before the recalls' timeout of at most 1.4 s. In one failed case, the node refused 3,794 with `OVERLOADED`, as it must. Its buffers stayed at 69 MB,
which is within the budget plus the largest connection, so it had no reason to evict one.

**Fix.** The clients repeat their requests every 1.5 s until the eviction. The assertions and the time limit are the same. All six cases at 50, 75
and 88% then passed.
