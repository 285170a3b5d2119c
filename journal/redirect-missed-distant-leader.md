# Redirects to a distant cluster named a follower

Found by a model that tested fleets.

**How it showed.** With a round trip of 60 ms, 6 to 14 of 30 redirects after a leader transfer named the former leader.

**Cause.** The other nodes were queried 25 ms after the last known leader, and any reply was accepted after a fixed 75 ms.

**Fix.** Once a serving node has replied, the lookup waits for the leader until its limit of 200 ms. If none serves, the 75 ms count from the
first reply. After a lookup that found only a follower, the next queries all nodes at once.

**Test.** `RemoteClusterTest.waitsForTheNewLeaderOfADistantCluster`.

**Cost.** During an election, a redirect to that cluster and `CLUSTER SLOTS` wait up to 200 ms instead of 75 ms.
