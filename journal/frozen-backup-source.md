# A frozen node hung `backup create`

Found by a model that read the code.

**How it showed.** A mock node that stopped within a response's body blocked the caller without a limit.

**Cause.** The request timeout of JDK 25's HTTP client ends at the headers. A node that froze during a compaction was also awaited for
that command's whole timeout of one hour.

**Fix.** `AdminClient` applies the timeout to the whole response. During a longer command it requests `/health` every 30 s, and fails if
that gets no response in 30 s.

**Test.** `AdminClientTest` covers the body. The requests to `/health` have no test, which would take a minute.

**Cost.** A backup needs a link that carries one MiB in 30 s.
