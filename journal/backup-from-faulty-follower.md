# One faulty follower failed every backup

Found by a model that tested the operator's tools.

**How it showed.** With no space for a snapshot on the first follower, `backup create --dir` and `fleet backup` always failed, without
naming it.

**Cause.** The choice of the source was deterministic, and only a differing digest led to another.

**Fix.** `BackupSource.ofCluster` tries each serving node, followers first, skips those with a stalled disk, and names each failure.

**Test.** `BackupSourceTest.triesEveryServingNodeAndTheLeaderLast`.

**Cost.** A backup that fails everywhere takes one attempt for each node. A disk that hangs only during the snapshot is still awaited
for an hour.
