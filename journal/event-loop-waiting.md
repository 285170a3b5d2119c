# How an event loop waits: epoll, io_uring, spinning

**Problem.** A recall crosses several event loops, and each one that sleeps costs a wake-up. io_uring might save system
calls, and spinning might save the wake-ups.

| Option | Node property in commit `f319bf7` |
|---|---|
| epoll, blocking at once | none |
| Netty 4.2's io_uring transport with its default settings, for all of a node's sockets | `-Drelaymem.ioUring=true` |
| epoll, polling for 50 µs before blocking | `-Drelaymem.spinMicros=50` |

The hardware and method are those of the [read barrier](read-barrier.md#method): 8 of 32 AMD EPYC vCPUs. Each number is one run.

| | epoll | io_uring | Spinning |
|---|---|---|---|
| 10,000/s: recall p50, ms | 0.87, 0.66, 0.58 | 0.69, 0.59 | 0.57, 0.51 |
| recall p99, ms | 4.3, 3.0, 2.6 | 3.0, 2.9 | 4.4, 2.1 |
| cores of five nodes | 3.09, 2.95, 2.91 | 3.25, 3.12 | 3.73, 3.55 |
| 150,000/s: recall p50, ms | 1.06, 1.06, 1.01, 0.83 | 1.34 | 1.03 |
| recall p99, ms | 3.9, 5.2, 9.5, 4.2 | 5.5 | 5.9 |
| CPU per request, µs | 31.3, 31.4, 32.5, 30.6 | 31.7 | 34.9 |
| Saturation, 1,000/s: one generator thread | 260, 296 | 289 | 269 |
| two generator threads | 283, 328 | 339, 306 | 323 |

Spinning for 10 µs (one run at 10,000/s) gave 0.60 ms and 3.12 cores, against 0.58 ms and 2.91 cores beside it.

## Decision

epoll without spinning stays; the other two are removed.

- io_uring used 7 to 10% more CPU at low load for the same latency. At saturation it won one pair of runs and lost
  two. The loops already write each socket once per iteration, which leaves few calls to save (reasoned). Buffer rings
  with multishot receives were not tried.
- Spinning saved 0.07 ms of the median in the pair of low-load runs with equal steal time, for 0.64 more cores (22%).
  Under load it cost 11% more CPU and gained nothing.

**Unexpected.** Low load is expensive in every variant: 3 cores for 10,000 requests/s, against 4.7 for fifteen times as
many. The waiting method does not change that; only larger batches can.

Commit `f319bf7` adds the variants and the script, and commit `49fe2ef` removes them.
