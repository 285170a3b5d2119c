# Checks were made when a request was parsed, not when it ran

**Found.** By a model that tested the network edge. It pipelined 120 large lists, a write and a get, and read slowly. The write
committed 20 s after `token revoke` had succeeded, and the get returned a memory written after the revocation. A model that read
the code found the other two cases below.

**Cause.** A client that reads slowly decides when its parsed requests run, but the token was checked only by the parser.
Likewise, a recall that had passed its barrier ran even if its node was quarantined since. An operator command ran as soon as it
was parsed, so `/v1/compact` could overtake the forgets before it.

**Fix.** Each request keeps the hash of the token that it was sent with, because HTTP and `AUTH` can change the token within a
pipeline. Its permissions are looked up again before it goes to the replica, and before each execution of a recall, where
quarantine is also checked. An operator command stays in the HTTP reader until all earlier requests are answered, and its token is
checked then. A write that the replica already has can still commit.

**Tests.** In `RequestOrderTest`: `checksTheTokenOfEachRequestWhenItRuns`, `refusesAnAllowedRecallOnceTheNodeIsQuarantined` and
`startsAnOperatorCommandAfterTheEarlierWrites`.

**Cost.** On a node with tokens, one or two more map lookups for each request; not measured.
