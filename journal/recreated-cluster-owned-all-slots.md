# A recreated cluster of a fleet owned all slots

Found by a model that tested fleets.

**How it showed.** After the loss of `fleet/c2`, `fleet up` advised `cluster up`. That created a cluster outside the fleet, and two
clusters then acknowledged writes to one namespace.

**Cause.** Only `--restore` read the fleet file of the parent directory.

**Fix.** Every new cluster takes its slots, addresses, tokens and TLS from a fleet that lists its directory, and its dimension and memory
limit from another cluster of that fleet. The command warns that it is empty. `cluster up` and `fleet up` refuse a listed directory that
holds a cluster with another name or other slots. Refusing every creation would have left no way to serve those slots without a backup.

**Test.** `FleetIdentityTest.recreatedClusterOwnsOnlyItsSlots`.

**Cost.** A cluster that an earlier release created this way must be moved out of the fleet's directory before `up` starts it.
