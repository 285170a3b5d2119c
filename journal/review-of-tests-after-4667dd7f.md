# Review of the tests that changed after 4667dd7f

A model that wrote none of the changes read every changed or deleted test, mutation, benchmark check and test helper from 4667dd7f to 8483e51c, and the new tests
that use threads, processes, ports or real time. Two questions: has a test lost strictness, and can one fail because a thread pauses for a second?
Of the new single-threaded engine and simulator tests, only the references were read.

## Lost strictness

| Test | What was lost | Now |
|---|---|---|
| `compare_stores.py` | Only relaymem got 1,000 warm-up calls of each read. | Both do (87d558c8). **Not measured again**; docs/langgraph.md says so. |
| `SelectionTest`, deleted with its method | No test sent an invalid tag filter with a query. | `McpServerTest` sends its three filters to a real cluster, and expects the refusals. |
| `VectorValidityTest`, changed text | In the hybrid ranking, the outdated vector no longer came first at limit 1, so this test never widened the search. | A query without a matching word widens it, and expects the text and the warning. |
| `VectorValidityTest`, unreadable texts | The exact result had become "the first is right", because shared words now match. | Each row states its whole result, in order. |
| `openapi.test.mjs` | Text parameters got `[]` instead of `0.5`, also the three old ones. | They get both. Only those of `/v1/slots/` get no number: `/v1/slots/move` reads `"to": 0.5` as text, which the change had hidden. |

## Accepted

- **`ProbingClientTest`, `LowRateClientTest`:** "within N recalls" became "repeat until seen". The assertions about wrong results still run in every repetition.
  A fault that only makes the fast path rare now passes, and a lasting one fails by the timeout of 120 s. A bound on the repetitions would bring back the dependence on scheduling.
- **`SlowScanTest`** runs on a slowed clock, on which a hedge might never be due. It is: see the faults below.
- **`ZoneCommandTest`** no longer expects a drain to take 30 s, because clients learn of it at once. It still expects an idle drained node right after the command.
- **`NodeConfigFileTest`, `NodeFootprintTest`, `ProbedRecallTest`, `ReindexTest`, `DistributionTest`, `BadInputTest`** follow a changed value, or wait for the same result.
- **Mutations:** none was deleted. `backpressure_cancels_credit` has a new test, and its old one remains. Two expected failures became passing tests. `ProbeLatencyTest` did not change.
- **Chaos:** a tenth of the RESP requests is forwarded, and 40% of the searches are by keywords, so the old kinds are slightly rarer. Only forwarded writes are exempt from the leader checks, as HTTP writes were.
- **`ReferenceFusion`** compares exactly. **`ReferenceKeywords`** shares the product's `WordAnalyzer`, so it checks scores and ranks, but not the analysis.

Faults inserted into the client, to see whether the rewritten tests can still fail:

| Fault | Failed |
|---|---|
| Slow scans and counts are hedged like any recall | Both hedging tests of `SlowScanTest` |
| An overdue probe is not sent to other nodes | `anOverdueProbeIsSentToTheOtherNodes`, by timeout |
| Every node is always probed | Both cases of `probesABareMajorityInTheModeOfTheRoundTrip`, by timeout |

## Pauses

**Method.** While Maven ran the tests, a script chose one of their JVMs at random, and sent it `SIGSTOP`, and `SIGCONT` 1.1 s later. The mean gap was 0.6 s for the server's and client's tests,
and 4 to 5 s for those with node processes. The machine had 32 AMD EPYC vCPUs and a load of up to about 100. This pauses whole processes, not single threads, and one run proves little.

**The warm-up timed out.** `RequestWarmupTest.requestsSucceedWithoutReachingTheReplica` had failed once with `OVERLOADED`; it failed in the first run with pauses, and passed the one after the fix. The warm-up's requests had the timeouts of clients.
Nobody waits for them, and a refused one does not reach the code that it should compile, so the product was changed (84d5a107).

| Option | Verdict |
|---|---|
| Tolerate `OVERLOADED` in the test | Weaker, and the busiest machines still get the least warm-up. |
| A clock that stands still | Time slices would never end, so that code would stay cold. Not built. |
| A clock that advances by at most 0.5 ms per reading | Chosen, for the first warm-up only. The optimizing one keeps the real clock, whose call sites it must profile. Its effect on start-up time was not measured. |

`BackgroundParse` and `ConnectionSet` compared the processor's times with the system's clock. With a lagging clock they would have refused the warm-up's large requests, so they now read the processor's.

Found by reading, without a failure having been seen:

| Test | Cause | Change |
|---|---|---|
| `UnreachableLeaderTest` | A node probes its clients once after the last request. If it pauses before it replies, the probe finds nothing. | New requests every 5 s. |
| `UsageCommandTest`, `test_quota_and_usage_cover_all_clusters` | A refusal after an unanswered attempt is `OUTCOME_UNKNOWN`. | Repeat until it is definite. A success still fails the test. |
| The same Python test | `all(...)` held for an empty report. | It expects all eight names. |
| `ZoneCommandTest` | The leader had to answer a request in one given second. | Sample until it has. The drained node must be idle in every sample. |

With pauses, these passed once: `MembershipTest` (server), `MembershipCommandTest`, `RemoteGrowthTest`, `fleetGrowsAndShrinksWhileItServes`, `VectorTypeCommandTest`, `UsageCommandTest`, the drain tests,
`UnreachableLeaderTest`, `MovedSlotsTest`, `IoThreadsTest`, `LowRateClientTest`, `SlowScanTest` and `ProbingClientTest`. By reading, the new tests reserve all their ports.

## Still doubtful

- `NodeTest.assertForwardsRespOnRequest` sends single requests without a retry, as the test around it does. A pause beyond the request timeout of 0.6 to 1.4 s fails it.
- `OutdatedClientTest` asks once whether a client is listed, and `sumsTheRequestsOfAllNodes` needs its requests to be less than a minute old.
- `aRedirectToAClusterThatClaimsAllSlotsIsNotFollowed` has a timeout of 2 s, so a long pause makes it pass without a check. `leaderWhoseRepliesReachNoClientResigns` also accepts an election that a pause caused.
- `backupsFitTheSlotsOfTheirTime` and the new tests of `ClientFleetTest` and `NodeInitializationTest` were read, but not run with pauses.

## Restored afterwards

Repeating a scenario until it passes is a weaker test, so `ProbingClientTest` and `LowRateClientTest` again run each scenario once, with their earlier counts. The failure that had prompted the repetition was a defect of the client, which is fixed.
Both classes then passed in 20 of 20 JVMs, two on each three vCPUs. A pause of a second can still fail them.
