# A resumed leader whose time stays behind

Of 200,000 seeds, 115047 fails the liveness check: node 1 gets `OVERLOADED` for its write until the timeout. The seed fails with the
same error and node states at the parent of d1dd50fd, so neither the write shedding (d1dd50fd, 0493c26f) nor 96024f4e caused it.

**The trace.** The wall clocks have stepped, and the replicated wall offset is still 9,043 ms. Leader 3 resumes from a suspension of
1.3 s. Node 4 cannot receive and node 5 cannot send. The leader commits an offset of 7,094 ms, which is its own; that of nodes 1 and 2
is 5,960 ms. Its cluster time then stays 1.1 s behind theirs for the remaining 9 s. `TimeConfirmation` allows 500 ms, so no round is
confirmed, and each write that depends on the time is refused when its hold ends.

**The cause, from reading the code.** The median of the offsets counts each node without a sample as the current offset, so the
leader's own value is the median of 5,960, 5,960, 7,094, 9,043 and 9,043. By the new offset, the wall clocks of nodes 1 and 2 appear
stepped. `TimeSupport` then lets them neither raise the supported time nor contest it, and the two missing nodes keep the median
at the new offset. A sample of a fourth node should end this state; that was not run.

**Not fixed.** A fix changes which samples may move the cluster time forward, and those rules keep TTLs from ending early. The bug is
in the [known issues](../docs/known-issues.md#requests-are-refused). `StaleWallOffsetTest` replays the seed; a fix should replace it with a scripted scenario.
