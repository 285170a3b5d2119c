# A deep window is refused, and a long pipeline exceeds 2 s (open)

Found by models that reviewed the promises and tested resource limits. With a window of 2,000 dependent commands, over half of 8,000 got
`OVERLOADED`.

Dependent commands run one after another. Once their number times a round trip exceeds 2 s, the node must either refuse some or answer
late, so the bound of 2 s and the promise that a pipeline is slowed down cannot both hold. [`PipelineCredit`](recall-path.md#long-pipelines)
answers a finite pipeline late, and refuses a client that keeps sending.

| Option, none built | Why not |
|---|---|
| Keep the credit while a client stays within its first burst | A stream at its own limit of open requests looks the same after a pause of the node, and would be answered late without a bound. |
| Refuse 64 to 255 commands in time while another client waits, as before 2f82887 | `DeadlineTest.slowPipelineGetsNoErrorBesideOtherTraffic` requires the opposite for 200 commands. |
| Stop reading at a small depth | The commands wait as long in the socket. |

Two tests in `DeadlineTest` are expected to fail: `clientThatRefillsADeepWindowGetsNoError`, and
`mediumPipelineBesideAnotherClientIsAnsweredInTime`, which asserts the rule whose test 2f82887 removed.

A second review changed nothing, because each of them contradicts a passing test. Once its 512 requests are open, the client of
`streamThatOutrunsTheNodeIsRefusedInTime` sends one command for each reply, as the refilling client does, but must be refused. Only their first
half second differs, and a pause of the node hides that. A threshold between 65 and 200 commands would satisfy both pipeline tests, but would only move the
late answers to longer pipelines, and refuse pipelines that the manual promises to serve.
