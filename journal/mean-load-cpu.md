# CPU at mean load

## Problem

At 3,500 requests/s the five nodes used 490 to 750 µs of CPU for a request, 69% of it in system calls. The goal was 250 µs. **It is not reached.**

## Counts

`perf record -e raw_syscalls:sys_exit -e sched:sched_switch` on five nodes with four loops each, at 280 requests/s without probes, so that little is batched.

- A loop's wake-up is one `epoll_pwait2`, with a `recvfrom` for each ready socket and a `sendto` for each written one.
- **Wrong guesses:** there were no timerfd calls, no eventfd reads and no empty socket reads. Timers caused 4% of the loops' wake-ups.
- The WAL thread sleeps 3.3 times for each fsync. The witness is one `pwrite`, and took 9% of that thread in a profile at 3,500/s. A mapped file would
  save the call, but a killed process could tear the record.
- On an overloaded machine C2 took 38% of the CPU, which looked like the cause. On an idle one it took 5 to 13%.

## Roofline

Estimated from 44 µs for a wake-up with a read and a write, and 130 µs for an fsync:

| | Work | µs per request |
|---|---|---|
| A probed recall | Three nodes wake; the generator's batches make that 2.0 wake-ups per request. The engine needs about 25 µs. | 115 |
| A write, 11% of the requests | Five fsyncs, and about 19 wake-ups of loops: request and reply, appends, fsync results, acknowledgements, commits | 160 |

So about 275 µs is the limit while each write is its own batch on five nodes. Batches of 5 ms would halve the second row (reasoned), but that is the
[write delay](barrier-rounds.md#the-write-delay) again.

## Runs

32 AMD EPYC vCPUs, five for each node; `./relaymem bench --workload steady --rate 3500`, 8 to 20 s after the warm-up. **One run each.** The host drifts by
over 15%, so compare only within a group.

| Group | Variant | µs per request | Client loops, replica, WAL, C2 | Write p50, p99 in ms |
|---|---|---|---|---|
| 1 | No probes, a barrier asks all nodes (6de8c85) | 562 | | 1.33, 4.19 |
| 1 | A small round asks a majority (caaa699) | 494 | | 1.29, 3.97 |
| 1 | That, with one loop | 437 | | 1.12, 4.13 |
| 2 | Probes (de32db7) | 307 | 124, 105, 62, 15 | 1.31, 3.18 |
| 2 | Quorum first | 323 | 144, 98, 50, 29 | 1.49, 4.86 |
| 2 | That, with one loop | 272 | 0, 200, 42, 29 | 1.20, 4.38 |
| 3 | Probes and apply threads, which took 25 (d374fd4) | 385 | 138, 119, 66, 35 | 1.43, 3.20 |
| 3 | Quorum first, and small entries applied by the replica's thread | 335 | 137, 101, 49, 43 | 1.36, 5.31 |

- **Quorum first lost.** Commit cd64b9a adds it and ef82520 removes it. The leader sent a lone write only to the two followers of its last quorum, and to all after
  3 ms. The others got it with its commit, and deferred their fsync to the next timer. Sleeps per request fell from 5.2 to 4.2, and the CPU by about 7%.
  But write p99 rose in both groups, presumably because a commit waited for three given disks, and a recent write was on only three.
- **Apply threads add two wake-ups for each write on each node.** Since 6c91817 they are woken only for a backlog or a long entry. Group 3 measured an earlier
  form of that, which was not kept.
- **One loop saves 12 to 16%.** It cannot serve a peak, so connections would have to move between loops with the load. That was not built, and is the next step.

The second layer's traffic in `shadow` was not measured. It is eight messages in 60 ms, or 0.04 per request.
