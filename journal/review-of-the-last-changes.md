# Review of the changes after 11c360d9

A model that wrote none of these changes reviewed the code, the tests and the rewritten manual. It read the diffs, and ran only what is named here.

## Code

It looked for lost data, wrong answers, a definite error for a write that may still apply, livelock and unbounded queues, and found none.

| Change | Suspicion | Why it does not hold |
|---|---|---|
| Files are truncated before their deletion (4a15486b) | An open descriptor used to keep a deleted file readable. A reader of a small part could now see its end. | The engine closes its fingerprint runs under their monitor before a snapshot's parts are deleted. Transfers read on the deleter's executor, and WAL reads on the pool's. Nothing creates hard links. |
| The same | A crash leaves a partly truncated segment. | The manifest that releases it is stored first, and the pool checks a segment's size before it reuses it. |
| Shedding while writes time out (d1dd50fd, 0493c26f) | A retry gets `OVERLOADED` although the first attempt may commit. | The node refuses before it submits the attempt. The Java, Python and TypeScript clients remember the earlier `OUTCOME_UNKNOWN`, and report that. |
| The same | The limit of 256 writes outlasts the overload. | A served write restores it within 100 ms, and it applies only while the node sheds. |
| A slow leader may be silent for longer (924bf8e3) | After many timeouts, a client stays on a paused leader. | It does, but its connections close after 3 s, and about 20 fast replies restore the limit of 100 ms. |
| The bulk load's window (6cf2e321) | A request that always fails is repeated for ever. | The stage ends 30 s after its last success. It is untimed, and every request must still succeed. |
| An fsync probes the disk during a required compaction (96024f4e) | The probe leaves a hard state in a segment that the compaction deletes. | The hard state is written again before the WAL is released, and the same probe already ran during snapshots. |

## Tests

No test, check or mutation was deleted or became looser. The changed lines are imports, renames, paths and shared helpers. `CompilerOptionsTest`
expects other options on one CPU, because cade5362 changed them. The workloads are unchanged. The test runner takes its modules from the root
POM, and omits only `tools`, which has no sources.

The new tests with random choices passed when repeated: those of `SlowLeaderTest` 60 times each, and the one of a hot namespace beside a busy
leader 500 times. `ReferenceTest` reads node 1, whatever its role; a leader and its followers had the same metrics and status fields. A failed
step of the simulator is no `AssertionError`, so it cannot satisfy the new tests that are expected to fail.

`ZoneCommandTest` failed when the whole suite ran on two CPUs: a drained node answered a request. The client is meant to use such a node while all
others are silent for 100 ms. Pausing the two other nodes for 200 ms reproduced that in 3 of 3 samples, and none of 9 samples without a pause
had it. The test now accepts such a sample only within a second of a request that took 100 ms, and still needs a sample in which only the leader
is busy. `LowRateClientTest` checks the fallback and its end in simulated time.

An independent review of that change (b2a35f82) found the old assertion wrong: `docs/internals/client.md` already stated the fallback and the
100 ms, and the new tests are as strict apart from that fallback. A client changed to send every 50th recall to a drained node failed
`ZoneCommandTest` (at its unchanged check of the drain's warning) and two tests of `LowRateClientTest`; one that ignored drains failed two tests of
`LowRateClientTest`, and its run of `ZoneCommandTest` was stopped without a result. By reading, one defect could now escape: a client that uses a
drained node for under a second after any request of 100 ms, even while another node answers, because the simulated test skips that second too.

## Manual

A script listed the sentences of the old manual whose rare words stand together on no new page, and the identifiers that stand on none. Most
were reworded, or are in `--help`. These still held, and were restored:

- The checks of `fleet migrate`, the decisions of `fleet repair`, and how `LAG` and `TOLERATES` are counted
- That size suffixes are powers of 1,024. The guides' example, `--max-memory 20g`, left no RAM for the system on the 32 GiB of the sizing guide.
- What a restore needs of a replaced machine's file, and the limits of clusters with three or seven members
- That a failed fsync is never retried, the bound of unwritten WAL buffers, and the error of `int8` for tiny components

The commands of the README's example and of the tutorial ran as documented. The guides' procedures were read, not run.
