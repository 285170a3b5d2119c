# Two rolling restarts stopped a majority

Found by a model that tested the operator's tools.

**How it showed.** With two runs of `cluster restart`, two of three nodes refused connections for about 17 s.

**Cause.** Both runs saw all nodes serve at the same moment, and stopped different ones.

**Fix.** A run holds `restart.lock` throughout. It is separate from `cluster.lock`, so that `cluster down` does not wait for a restart.

**Test.** `ProcessTrackingTest.secondRollingRestartWaitsForTheFirst`.

**Cost.** None.
