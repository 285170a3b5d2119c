# The JIT compiler at a handoff, an election and a restart

## Problem

The first `main-job` run on an idle machine (8 AMD EPYC vCPUs, 120,000 requests/s) had a recall p99 of about 3 ms in
ordinary seconds, but 57 ms over the run. After the handoff, p99 was 194, 124, 19 and 15 ms in successive seconds, and the
nodes' CPU use rose from 4.6 to 6.8 cores. The protocol needs only a few fsyncs there.

C2 replaces each branch that has never run with a trap. A handoff takes dozens of them for the first time, on all five
nodes at once, so all discard their hot code, run it unoptimized and compile it again.

## Runs

One run each, of `main-job` shortened to 24 s (the first to 30 s). The short run gives the events 2.5 times their usual
weight. Ordinary seconds varied between 3 and 5 ms from run to run with no change in the code, so only large differences
mean anything. Several rows change more than one thing; their separate gains were not measured.

| Change | Rate | Recall p99, ms | p99 in the handoff's second | Write gap at handoff, kill |
|---|---|---|---|---|
| Default compiler; barrier asks all peers | 120,000 | 57 | 194 | 54, 162 |
| No traps for untaken branches, two compiler threads, inline string concatenation; two peers; 1 ms write pacing | 120,000 | 17.8 | 62 | 42, 127 |
| Also classes initialized at start, no type speculation; no pacing | 100,000 | 17.0 | 16 | 17, 111 |
| Also compiler at nice 19, with all nodes in one scheduler group | 100,000 | 11.6 | 11 | 11, 97 |
| Also all peers, and 4 ms write pacing | 100,000 | 12.0 | 38 | 25, 119 |
| **Kept:** row 3, all peers, the vector fix below, no traps in the generator | 100,000 | 9.4 | 15 | 34, 131 |

After row 2, a follower's deoptimization log still showed `unloaded`, `uninitialized` and `speculate_*` traps at the
handoff. Row 3 removes their causes.

## Failures and wrong guesses

- **The flags silently broke one vector loop.** A profile showed 16% of the nodes' CPU in `computeMaxima`, in the Vector
  API's scalar fallback. The loop carried a vector between iterations, and presumably lost its exact type. It now goes
  through an array. Rows 2 to 5 may include this cost. Profile after any change of compiler flags.
- **Pacing does not save CPU here.** With at least 3 ms between write batches and 0.9 ms between barrier rounds, the nodes
  still used 4.4 cores at 100,000 requests/s, and recall p50 rose to 2.1 ms. This was a temporary switch and was not
  committed.
- **Nothing spins.** The nodes use about 4.3 cores at 50,000 requests/s and 4.6 at 120,000, which looked like a busy loop.
  A replica thread slept 2,800 times a second, for about 150 µs of CPU each time, half of it in the kernel. Batches simply
  shrink until the time is filled.
- **A low compiler priority was not kept.** Its apparent gain came with giving up each node's own session, which is what
  lets nodes outlive the terminal. On a saturated host it could also starve the compiler.

## Smaller compilation units

Trap limits of 0 also disable loop predication and intrinsics such as `checkIndex`. The guess was that small compilation
units would make a deoptimization cheap enough to restore the defaults. `steady --saturate`, 8 cores, one noisy run each:

| Trap limits | Other options | Requests/s | CPU per request, µs | C2 CPU per node in 25 s, s |
|---|---|---|---|---|
| 0 | | 271,000 | 20.0 | 12.1 |
| 0 | `InlineSmallCode=600` | 313,000 | 17.7 | 7.8 |
| default | | 311,000 | 17.6 | 10.7 |
| default | `InlineSmallCode=600` | 340,000 | 15.9 | 7.8 |
| default | `InlineSmallCode=600`, `-C1ProfileBranches` | 325,000 | 16.7 | 8.9 |

The `main-job` runs below use `--duration 24 --set warmup_seconds=14 --rate 150000` on 8 of 32 AMD EPYC vCPUs. Other
runs used the other cores and the same disk at the same time. Each variant ran three times, and steal time varied from 0
to 16%, so compare only within a table, and position by position: the first figure of each cell had the most steal in
the next two tables.

| Trap limits | Other options | Recall p99 in the handoff's second, ms | Write gap at the handoff, ms |
|---|---|---|---|
| 0 | | 199, 44, 26 | 94, 25, 17 |
| 0 | `InlineSmallCode=600` (**kept**, also in the rows below) | 168, 36, 25 | 60, 59, 32 |
| 1 per method | | 750, 52, 66 | 169, 52, 37 |
| default | | 639, 60, 93 | 235, 42, 68 |
| default | `-C1ProfileBranches` | 819, 67, 55 | 121, 58, 52 |
| default | the same, `FreqInlineSize=100`, `MaxInlineLevel=9` | 270, 116, 42 | 80, 52, 57 |

The guess was wrong, and the trap limits stay 0.

## Scheduling, thresholds and an ahead-of-time cache

| Change | Recall p99, ms | Worst second after the restart, ms |
|---|---|---|
| None | 36, 13, 15 | 53, 26, 55 |
| A scheduler slice of 0.7 ms (`sched_setattr`) for event loops, WAL and generator | 30, 10, 13 | 48, 49, 30 |
| That slice, `FreqInlineSize=100`, `MaxInlineLevel=9` | 15, 11, 9 | 22, 29, 31 |
| That slice, four times C2's thresholds | 23, 17, 9 | 48, 56, 12 |
| That slice, an AOT cache trained on a cluster under load | 19, 12, 19 | 25, 33, 65 |
| One session, compiler threads at `SCHED_IDLE` | 26, 24, 15 | 58, 49, 20 |

- **The AOT cache was not added.** It cuts an idle node's start from 7.0 to 5.0 s of CPU and saves 15 MB, but did not
  improve latency, and it needs a training run after each build and 43 MB. The incubator module disables AOT class linking.
- The short slice's gain is within the noise, and it needs a raw system call. It was set from outside and not built in.
- At `SCHED_IDLE` the nodes used one more core until after the handoff, presumably because compilation was unfinished.

Less inlining was then measured by itself, on top of the request warm-up below. It is kept: it costs 1 to 4% of the
saturation rate, and `main-job` is limited by its events.

| | `FreqInlineSize=100`, `MaxInlineLevel=9` | Defaults |
|---|---|---|
| `steady --saturate`, thousand requests/s | 350, 339, 401 | 353, 347, 418 |
| Additional cores in the handoff's second | 0.4, 0.7, 0.6 | 1.0, 1.3, 1.3 |
| Write gap at the handoff, ms | 31, 17, 12 | 52, 26, 27 |
| Recall p99, ms | 11.8, 3.4, 9.8 | 6.6, 3.6, 9.7 |

## Five cold nodes on two cores

`taskset -c 0-1 ./relaymem demo` violated the 2 s reply bound. The history, CPU time by thread and thread dumps showed:

1. In the first 6 s of load, C2 had 3.8 of the 12 CPU seconds, the engine's warm-up 3.5, and all event loops 1.3.
2. HTTP replies were late on all nodes alike while RESP replies were not. Autogroup scheduling gives each session an
   equal share, and each node had its own. The recorder, which also forwards all peer traffic, got at most a sixth.
3. With both fixed, only a node's first seconds of load were late. The recorder was idle, and the event loops were spread
   over the whole request path, with no dominant method: they interpreted it, on a ninth of a core each.

| Change, cumulative | Runs passed | Late replies | Slowest reply, s |
|---|---|---|---|
| None (the recorder shared its session with other load, which overstates this row) | 0 of 6 | 796 to 1,736 | 4.5 to 7.2 |
| Engine warm-up before the ports open, its kernels compiled early; proxied nodes in the recorder's session; recorder without C2 | 0 of 6 | 43 to 292 | 3.9 to 5.0 |
| Platform threads for the recorder's HTTP calls and the proxy (not kept) | 0 of 6 | 70 to 568 | 3.8 to 4.9 |
| Four times C2's thresholds where nodes outnumber cores | 0 of 6 | 44 to 242 | 3.4 to 4.4 |
| `RequestWarmup`; a shorter engine warm-up; less inlining | 3 of 12 | 0 to 20 | 1.8 to 3.1 |
| The same on four cores | 6 of 6 | 0 | 1.6 to 1.7 |

Nodes without C2 were worse, with replies of 10 to 16 s, because the Vector API needs it.

`RequestWarmup` sends about 2,500 requests through the real connection code to a temporary engine before the client
ports open. It does not reach the consensus code. In `main-job` it made no measurable difference: recall p99 was 3.2, 10.8
and, after an unexplained stall, 283 ms without it, and 3.6, 9.7 and 6.6 ms with it.

The late replies that remained were HTTP requests on new connections, which the leader completed one by one, about 0.1 s
apart. Netty's epoll listener accepted **one connection per iteration**, so a burst waited in the accept queue, where no
timeout runs. Raising `maxMessagesPerRead` alone did not help (2 of 2 runs failed). `AcceptBatchHandle` accepts 32.

That change was run only on two cores of a machine with a load average of 25. One run passed, with a slowest reply of
1.6 s, although it got under 8 of the 12 CPU seconds at the start. One that got about 5 had 16 replies of 2.0 to 2.1 s.

## A client without slow start

With the Java client's slow start disabled, `main-job` had no failed request, a recall p99 of 4.8, 6.7 and 4.4 ms, and at
most 5, 9 and 6 ms in any second after the restart. A cold node therefore has no admission rule of its own. Higher rates
were not measured.

## Optimizing before the ports open

At 120,000 requests/s and more, that conclusion was wrong. A temporary client that chose nodes at random, with no slow start and
no hedging, had 5 to 42% of its recalls late for over ten seconds after a restarted node opened its ports. In a cluster with over
3,000 writes/s, a node now first sends itself 50,000 requests, for at most 12 s. It replicates and votes meanwhile.

That client at 150,000 requests/s, in a `main-job` of 34 s on 8 of 32 vCPUs, alternately:

| | Recall p99, ms | Late recalls, % | Worst second from 6 s after the restart, % late |
|---|---|---|---|
| With the warm-up | 5.4, 5.5 | 1.2, 1.2 | 3, 1 |
| Without it, also on followers | 16.3, 9.5 | 2.9, 2.1 | 12, 4 |

The runs without it also had longer write gaps after the kill, which overstates the first two columns. The cost is that four nodes
carry the load for 6 to 12 s longer, which the Java client does not need.

- **Failed:** confining all other threads, the main thread included. A child process inherits the mask, so a restarted node got 4
  of 8 CPUs. The warm-up runs on its own confined thread instead. This was not committed.
- **No gain:** waiting for the first affinity update before starting other threads. At 270,000 requests/s the first two seconds
  after a restart had 18 to 37% late recalls with it, and 7 to 25% without.

## The late replies on two cores were the recorder's

`PowerLossCommandTest` failed the 2 s bound on two cores in three of three runs. Two guesses were wrong: cold nodes, and a recorder
that shared its scheduler group with other load. A late reply carried index 3 although later requests on its connection had
index 138 and 377, so the node had executed it at once. Flight Recorder then showed the recorder's RESP readers blocked for 2.3 to 3.0 s
on the monitor of `HistoryWriter`. The HTTP calls ran on virtual threads; presumably one was next in line for that monitor, and had no carrier.

`power-loss load --rate 1000 --timeout 0` on two cores, alternately:

| Threads for HTTP calls | Slowest reply of each run, s |
|---|---|
| Virtual | 2.1, 3.2, 5.4, 5.3, 3.8, 4.1 |
| Platform (**kept**) | 1.2, 0.9, 1.0, 0.5, 1.3, 1.6 |

The same change had been tried and dropped above, when the accept queue hid its effect. A second model confirmed that limits,
timestamps, workload and seeds are unchanged.

## Is the longer absence of the fifth node a loss?

No. `main-job` at 280,000 requests/s on 8 of 32 vCPUs, alternately, had a recall p99 of 7.3, 15.6 and 11.8 ms with the optimization before the
ports open, and 11.6, 12.8 and 13.3 ms without. The host slowed down after the first run, and a thread sampler ran beside the 15.6.

A node now also does this work while its snapshot loads, instead of afterwards.
