# A reused address caused an endless redirect loop

Found by a model that tested fleets.

**How it showed.** The leader of `c1` had the former address of a node of `c2`, which the fleet file still listed. It answered `MOVED` to
itself, over 100 times in 8 s.

**Cause.** A role query named no cluster, and the reply repeated the queried node id.

**Fix.** The query carries a hash of the cluster's name in a field that was always 0. A node answers only if that and the node id are its
own. A new datagram version was rejected, because the clusters of a half-upgraded fleet would not find each other's leaders.

**Test.** `FleetIdentityTest.redirectsIgnoreTheLeaderOfAnotherClusterAtAListedAddress`.

**Cost.** None. The check needs this release on both nodes.
