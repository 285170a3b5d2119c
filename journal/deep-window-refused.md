# Deep windows and unread pipelines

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

## The window is now served (f9f2adb9)

The first option above was built after all, with an answer to its objection. The only difference between the two clients is their start, so
the start decides: a run of requests begins when the connection has none open, and its first 100 ms are its burst. While the open requests
never exceed the burst, the client only refills, and cancels no credit. Once they do, the run is a stream until it has drained.

A pause of the node turns a stream into a burst, which was the objection. The loop already knows that it has stalled (`RequestTimeout`), so a
run that begins then is a stream. Each of the two conditions has a mutation.

| Window of 2,000, 8,000 dependent commands, three nodes on 3 vCPUs | Replies |
|---|---|
| Before | Over half `OVERLOADED` |
| After | 8,000 served |

Counting the open requests in the burst, instead of its arrivals, was dropped before it was built: the first commands are served while the rest are
read, so the first refill would look like growth.

What remains:

- A stream whose own process pauses, and which then sends its whole limit at once, is a window. So is one that reaches its limit within 100 ms. It is slowed down, and can be answered
  after over 2 s. `chaos --rate 0` is such a client.
- A window that opens during a stall of the node, or grows later, is refused as before.
- `mediumPipelineBesideAnotherClientIsAnsweredInTime` is still expected to fail, for the reason above.

The mutation `backpressure_cancels_credit` would have survived its old test, because a pipeline of 10,000 is now a window too. It has a new one, whose pipeline outgrows its burst.

## A pipeline that is sent before any reply is read

redis-py sends a whole pipeline first. The node stopped reading at 32 MiB of unread replies, so both sides blocked, until the node closed the
connection after 10 s.

| Option | Verdict |
|---|---|
| A higher limit on replies | Not built. A search of 300 bytes has a reply of 4 KB or more, so this buys a tenth as much for each byte. |
| Spill to disk | Not built. It puts clients' text into files that no compaction knows. |
| Keep reading, without parsing | Chosen (`ReadAheadQueue`). Unparsed commands have no deadline and no heap. |

The queue grows only while all client buffers are below 3/8 of their budget. At a half, other clients' large replies would be refused, and at all of it connections are evicted.

| redis-py 7.4, searches with k = 10 and texts of 300 bytes; 3 busy vCPUs | 1da26b19 | Now | Peak of client buffers |
|---|---|---|---|
| 30,000 | Connection closed after 12 s | 4.3 s, no error | 38 MiB |
| 100,000 | The same | 17.3 s, no error | 59 MiB |

The bound is 64 MiB of commands: about 200,000 searches at 64 dimensions, but only 10,000 at 1,536. A longer pipeline still deadlocks, and is closed after 10 s.
