# A page with a rebound host name could read `/health`

Found by a model that reviewed the documented contracts.

**Symptom.** `/health` sent the node's role and epoch under any `Host`. A repeated `Host` was accepted, and only its first value checked.

**Cause.** The host check was skipped for the health paths, because load balancers send their own names. Two tests that used
`/health` for that check were then moved to other paths.

**Fix.** Under an unknown name, both health paths send their status code with an empty body. A repeated `Host` gets `INVALID_ARGUMENT`.

**Test.** `TokenAccessTest.sendsAnUnknownHostOnlyTheStatusCodeOfHealth`, also with a URL as the target, and `refusesARepeatedHost`.
`dashboard.test.mjs` opens `/health` under a rebound name again.

**Cost.** A probe that reads the body under its own host name needs that name in `http_hosts`.
