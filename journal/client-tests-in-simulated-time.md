# Client tests that no pause can fail

**Problem.** Four test classes had each failed once on saturated cores. A client chooses its nodes and paths by latency, so a pause of a mock's thread changes the very behaviour that `ProbingClientTest` and `LowRateClientTest` check.

| Option | Verdict |
|---|---|
| Repeat a scenario until it passes | Tried earlier, and undone: it is [a weaker test](review-of-tests-after-4667dd7f.md). |
| A clock that runs 20 times slower | Used by some tests. A pause of a second is then 50 ms, which is no silence, but still causes hedges. |
| A frozen clock that mocks advance | An advance while other replies are in flight makes those overdue too, depending on which thread runs first. |
| **One thread and simulated time** | Chosen: `SimulatedNetwork`. |

The client's core already took its event loop, channels and clock as parameters. Netty's `ManualIoEventLoop` and mock ticker run it on the test's thread, and a handler passes its bytes to the same scripted nodes as before.
`ProbingClientTest` took 3 s instead of 15 to 38. Allowances for a busy machine became exact assertions: all recalls go to the expected node, where two thirds had to, and two loops that repeated a scenario are gone.
These two classes no longer pass through `RelaymemClient`'s threads, which `RelaymemClientTest` and `IoThreadsTest` cover. Long scenarios are now cheap, and the first one [found a defect](low-rate-probe-share.md).

| Test | What depended on scheduling | Change |
|---|---|---|
| `PlainDriverTest` | A pause of 200 ms timed an attempt out. Another process could take the closed port of the "stopped node". | Tests that are not about timeouts have a frozen clock, the others wait for the mock, and the port stays bound. |
| `OutdatedClientTest` | The released Python client drops a connection after 0.3 s without a reply, and the test asked the nodes only once. | It waits until the client is listed. |

These two causes come from reading the code; their failures were not reproduced.
