# Event loops that wait for a CPU

## Problem

At 200,000 requests/s on 8 AMD EPYC vCPUs, recall p99 was 10 to 30 ms in ordinary seconds, although only 6.3 CPUs were
busy. A temporary trace compared each loop iteration's wall time with its CPU time and its run-queue delay. Of 3,003
iterations of 4 to 8 ms in 120 s, 2,784 were mostly run-queue delay.

## Method

Ten separate runs with different settings showed only the host's drift: the unchanged code gave 29.8 ms first and 13.3 ms
last. Settings were therefore switched **each second within one run**, by temporary code. The tables give the median of
the seconds' recall p99, in ms. Compare only within a column.

| Setting | 200,000/s | 180,000/s, 2% steal | 200,000/s, other JIT flags |
|---|---|---|---|
| Unchanged | 20.0 | | 5.2 |
| Time slices of 500 µs for loops and 100 µs for the WAL | 18.4 | | |
| Sleep until 300 µs after the last iteration | 18.4 | | |
| 800 µs between barrier rounds | 19.6 | | |
| Recall slice of 150 µs, or of 1,000 µs | 22.1, 17.8 | | |
| `Thread.yield` in each iteration | | | 5.0 |
| 3 ms between write batches (the later columns also send every 500 µs) | 15.4 | 10.9 | |
| That, and yielding | | | 4.2 |
| That, and sleeping in all loops | | | 5.0, with twice the median |
| That, and the five replica threads pinned | | 11.6 | |
| That, and the generator's two threads pinned too | | 8.0 | 2.5 |

The first and last columns ran on 8 CPUs of a 32-CPU machine. Pinning helps the tail only if the generator is pinned too,
so another load generator on the same machine will gain less.

## Designs

1. **Fixed CPUs from `cluster up`.** Not built: two clusters on one machine would collide, and idle nodes would be pinned.
2. **Each loop pins itself where it runs, and leaves when it has to wait** (commit a137373). `steady` held 240,000/s with
   about 4 ms. But a restarted node's compiler threads made the others wait, so they let go of their CPUs just when they
   needed them: `main-job` had a p99 of 246 ms.
3. **Claims in a shared file** (642d6e7, kept). Every process knows the claimed CPUs and keeps its compiler and snapshot
   threads off them. A compiler that has been busy for 2 s may also use its own node's CPU, so that a cold node slows only
   itself. `main-job` held 200,000/s with 4.9 ms. `SCHED_IDLE` would be simpler, but an unprivileged thread cannot leave
   it, and a starved compiler never ends an overload.

In design 3, a loop that had to wait was at first not pinned, so the restarted node's loop disturbed the others. With that
changed, and the machine's count of runnable threads as the guard, `main-job` at 260,000/s went from 7.6 to 5.5 ms (one
run each). A released loop is now pinned again at once, elsewhere, so its test looks at the interval of the release.

## Costs and failures

- The monitor threads use 0.03 to 0.05 of a core in five busy nodes.
- Treating recall workers as background threads raised the p99 of `large-namespace` from 10 to 113 ms. It was undone.
- Short time slices gain little by themselves. With design 2 at 240,000/s, the WAL's slice gave 3.4 against 3.8 ms, and a
  write p99 of 6.7 against 8.3.
- Spacing write batches would slow a client that only writes, so it applies only above 10,000 writes/s while the leader
  gets at least as many recalls. Its first version assumed a positive monotonic clock, which the simulator caught.
- Sleeping saves up to 0.8 of a core, but doubles the median. It was not kept.

## Later changes

- **Write batches every 5 ms.** At 260,000 requests/s with a kill and a restart, 6 ms gave a recall p99 of 7.1 and 6.9 ms, and 3 ms
  gave 11.5 and 10.2. Write p50 rose from 4.4 to 6.3 ms, and write p99 stayed near 12.5. On 32 cores at 700,000 requests/s, 2 ms gave
  a recall p50 of 1.9 ms and 5 ms gave 3.4, with more steal time, so a batch also ends at 160 writes.
- **The count of runnable threads covers the whole machine**, so load on other CPUs unpinned a cluster under `taskset`. Those CPUs are
  now subtracted.
- **Two or three clusters on one 32-vCPU machine slow each other**, presumably through shared physical cores. About 35 runs made
  that way were too noisy to compare any variants.

## The first two seconds of a starting JVM

In the best run at 280,000 requests/s, the two seconds after the restart held 0.9 of the 2.0% of recalls that were late. Samples of each
thread's `schedstat` showed why: the new JVM's main thread and compilers ran on the claimed CPUs until its own pinner had started, and
the generator's threads waited for 10 to 22% of the time. The launcher now starts the JVM under `taskset` on the free CPUs. It also passes
`ActiveProcessorCount`, because `availableProcessors` counts the calling thread's CPUs.

Late recalls in each of those two seconds, in percent, on 8 of 32 vCPUs of a host whose speed varied:

| Load | Before | After |
|---|---|---|
| 280,000/s, one group after the other | 33 and 23, 28 and 23, 38 and 62 | 12 and 23, 6 and 7 |
| 240,000/s in a run of 34 s, alternately | 12 and 15, 61 and 67, 11 and 31 | 2 and 0, 39 and 69, 12 and 6 |
| Recall p99 of those whole runs, ms | 8.8, 21.6, 11.2 | 4.3, 92.7, 13.6 |

The gain in those seconds is clear unless the machine is saturated; the gain in p99 is within the noise. On this host the four remaining loops
were 90 to 99% busy at 280,000/s before the restart, so no scheduling can hold that rate there.

**A wrong guess:** that a long search in `large-namespace` blocks the replies behind it. A predictor that moved such requests to the end of a
batch was written and dropped unmeasured, because the Java client already uses unordered replies. Samples show instead that the recall
workers use 0.4 to 0.6 of a core, and that the loop beside them waits for its CPU for 12 to 20% of the time.
