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

## What remains

A restarted node needs about ten seconds of one or two cores to replay and compile, and on a shared machine that raises
the others' p99 to 7 to 17 ms at 100,000 requests/s. This, not throughput, limits `main-job` on 8 cores. An ahead-of-time
cache is the next thing to try.
