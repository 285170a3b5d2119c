# A follower with a hung disk counted as healthy

Found by a model that tested the operator's tools.

**How it showed.** `fleet status` showed one tolerated failure for three nodes, the check of `fleet migrate` passed, and `cluster
restart` ended the quorum.

**Cause.** The commands relied on `serves_recalls`, and such a node still serves recalls.

**Fix.** The status has `unavailable`. The node counts as failed, and a rolling restart stops no node while any reports it for 5 s.

**Test.** `ClusterHealthTest`, and `HungDiskTest` for the field.

**Cost.** None.
