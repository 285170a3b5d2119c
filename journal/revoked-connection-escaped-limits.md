# A revoked token's connection escaped the limits of anonymous clients

Found by a model that tested fleets.

**Symptom.** After `token revoke`, the node buffered 3.9 MB of a command on a connection of that token, and an idle one stayed open.

**Cause.** A connection counted as authenticated for ever once it had presented a valid token, and its timeout ran only once.

**Fix.** It counts as anonymous as soon as its last accepted token is invalid. The timeout checks every 5 s, and closes at the third
failed check in a row, so that the client can still read the replies to its admitted requests.

**Test.** `UnauthenticatedClientTest.revokedTokenLeavesItsConnectionsWithTheLimitsOfAnonymousOnes`.

**Cost.** On a node with tokens, one timer task for each connection every 5 s. It was not measured.
