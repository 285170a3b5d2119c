# One absent cluster directory blocked a fleet's commands

Found by a model that tested fleets.

**How it showed.** After the first step of a restore, which moves `fleet/c2` away, `fleet status`, `backup`, `set` and `down` did nothing
for the other clusters.

**Cause.** The constructor of `LocalFleet` opened every cluster.

**Fix.** It opens those that exist. Each command handles them, and then fails with the names of the others. `token revoke` contacts the
absent cluster's nodes by address, because they may still run.

**Test.** `FleetIdentityTest.absentClusterDirectoryBlocksNoOtherCluster`.

**Cost.** None.
