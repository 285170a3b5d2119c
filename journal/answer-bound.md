# Late replies from a stalled disk and from saturated CPUs

`PowerLossCommandTest` failed in CI on b23575c: one node answered seven requests late, the five shown after 2.13 to 2.17 s, while
writes timed out for several seconds. Its logs were not kept, so **the cause of that run is not known**. Two defects give such a
record. Both were reproduced and fixed, and no fault test changed. All runs are on 8 virtual AMD EPYC cores.

The first guess was the lowered priority of a starting node. It was not supported: in two runs of the test, such a node's loop
waited at most 218 ms for a CPU, and the priority is restored when its ports open.

## 1. The replica's loop wrote the log

The log is on the WAL's disk. The node that logged during a stall of that disk blocked in `write`, and ran no timers.
`HungDiskTest` blocks only fsync, so it could not show this.

Method: `power-loss load --rate 1000 --timeout 20` with `--dir` on an ext4 loop device and the history elsewhere; `fsfreeze` for 2.2 s
and then for 7 s; `power-loss verify`.

| Commit | Replies later than 2 s | Longest block of a replica's loop |
|---|---|---|
| b23575c | 1,096 of 27,536 | 5.2 s in `vfs_write`, on one node |
| 50acc29, phases `legacy` and `shadow` | 0 of 29,107 and 0 of 28,783 | None over 140 ms |

Logback's `AsyncAppender` now holds a bounded queue, and drops lines instead of blocking. `NodeMain` installs it, because the
commands share one of the two configuration files and would exit without a flush. The cost: SIGKILL, an `OutOfMemoryError` or
SIGTERM during the start loses the queued lines. `BlockedLogTest` blocks a real node's log with a full pipe.

## 2. The timeout did not count the wait for a CPU

Running that test beside `ChaosCommandTest`, as CI does, failed one of three runs on b23575c: a reply in the chaos run took 2.35 s,
and its neighbours up to 1.98 s. `schedstat` showed the loops waiting up to 380 ms between samples. `RequestTimeout` started an
iteration at the loop's first client activity, so it saw neither that wait, nor a collection pause, nor the time for peer messages.

- An iteration now starts when the loop should have woken up. A loop with open requests sleeps for at most 20 ms, so that it notices.
- The longest timeout is 1.4 s instead of 1.65 s, for the requests before the first slow iteration. A write that would commit in between
  now gets `OUTCOME_UNKNOWN`, and needs a retry.
- After a stall of over 0.9 s, the first requests get 0.5 s. With the former minimum of 0.9 s, a stall of 1.1 s exceeded the bound.

The three were measured only together, one run each. Method: `chaos --seed 1 --duration 20 --rate 1000 --background-rate 200`, for its
first 22 s beside groups of eight busy loops, each group under `setsid`.

| Groups | b23575c | With both fixes |
|---|---|---|
| 3 | 0 late replies; 3,120 retryable errors in 53,267 requests | 0; 3,076 in 53,297 |
| 6, which leaves about one core for six JVMs | 1,132 late replies, on all nodes in the first seconds and in stalls of two | 342, in one stall of one node |

A second model's review found a regression in the third change: the refusal of a paused connection's backlog required a wait of 0.9 s,
which a timeout of 0.5 s never reached. Both now use one constant.

## 3. The threshold for a stall was too high

On 536ab26, the same pair of tests failed one of four runs, with two replies after 2.02 s. A node without enough CPU did not answer
status for 0.76 s, around its first request to replace a machine. Judged by its log, that was several iterations of under 0.9 s, so the backlog got 0.9 s.

Four untimed iterations and 0.9 s leave about 0.25 s for each, which is now the threshold. A whole timeout of 0.5 s would then refuse
ordinary requests that need over 150 ms for parsing or for their predecessors. So only the wait in the replica is limited, to 0.6 s. With
0.5 s, the next request of a chain would have enough of its 0.9 s left to wait again.

On d9230f0, the pair passed six of six runs and the whole suite. At the earlier rate of two failures in seven, seven passes have a
probability of 10%, so this does not show that the tests can no longer fail.

## 4. The second young collection ran under load

A model repeated the chaos run beside four groups and other work, and sampled each loop's `schedstat` and the safepoints. All 66 late replies
came from one node in one period. In the 3.0 s of the slowest, the replica's loop ran for 73 ms, waited 1.8 s for a CPU, and spent 1.2 s in the
node's second young collection. Its next two collections, after the busy loops had ended, took 12 and 31 ms.

The second collection promotes the objects of the start into memory that was never touched. With luck it runs during the warm-up, and otherwise in the first
seconds of load. A node now runs a full collection before it opens its client ports. CPU time in one chaos run each, at a resolution of 10 ms:

| | First young collection after the start's first, or after the full one | Full collection |
|---|---|---|
| `-XX:+DisableExplicitGC` | 20 to 50 ms on five nodes | |
| Default | At most 10 ms on seven nodes | 40 to 100 ms, which each start now costs |

`HeapGrowthTest.promotesTheObjectsOfItsStartBeforeItListens` checks the order. This shortens the longest stall, but a node without CPU is still late:
`DeadlineTest.loopThatLosesItsCpuAnswersInTime` is expected to fail. `PartitionTest`, which has also missed the bound on a loaded machine, passed its one
run at a load average of 22, so the cause of that failure is not proven. At load averages above 40, the chaos run's background load failed to
load its memories in one run with the full collection and in one without.

A resumed node that has CPU was not late in ten simulated cases, with and without a quorum, behind backlogs of 500 to 10,000 commands: 0 to 1.3 s.
`DeadlineTest.resumedNodeAnswersARequestBehindItsBacklogInTime` keeps such a case.

## What remains

- **Waits outside the timeout.** With all four fixes, `PowerLossCommandTest` failed its one run at load averages of 37 to 49: 39 replies were late, the five shown after 2.4 to 2.6 s. One of
  four runs of its `load` step alone had acknowledgements after up to 2.8 s on the leader's unordered connection, where no timeout exceeds 1.4 s. Meanwhile
  the leader's only loop ran for 0.6 s, waited 1.8 s for a CPU, and had no safepoint. The latency rose and fell steadily, so the requests probably waited
  in the socket, which a loop parses for at most 2 ms in each phase of an iteration. A slow recorder is not excluded. Counting that wait was not tried; it must not refuse a bulk pipeline.
- **Collections without a CPU.** With six groups, `-Xlog:safepoint` showed young collections of up to 1.9 s, which take 6 to 33 ms without the
  busy loops. CPU pinning was a wrong guess: they are as long without it.
  `-XX:+AlwaysPreTouch` was not tried, because it would add about 85 MB to each node.
- A client loop without open requests does not notice a late wake-up, and a backlog that takes more than three iterations to parse may wait 0.9 s again.
- The `power-loss` recorder wrote its history on the threads that timed the replies; see [recorder-delay.md](recorder-delay.md).
