# A thousand plain clients

**Problem.** On 32 AMD EPYC vCPUs, the generator of `plain-clients` filled its six threads at 200,000 requests/s and delivered at most
267,000. At 100,000/s it used 4.5 cores, recall p99 was 115 to 120 ms, and in one run 58 recalls failed with `REPLICA_BEHIND`.

Unless a figure names 32 vCPUs, it is CPU time on 8 vCPUs with a load average of 13 to 43. Latency meant nothing there.

## Roofline

Each of the 5,000 connections carries at most 100 requests/s, so nothing is batched: a request costs each side one `send` and one
`recv` on a socket that has left the cache. On loopback, the sender also runs the receiver's TCP input and wakes its thread.

A C program with two threads exchanged 150 and 1,800 bytes, with 64 requests in flight. CPU µs per request of the client, in three
alternating runs; the server's were within 1.4 µs of them:

| Connections | Method | µs |
|---|---|---|
| 5,000 | epoll, BBR | 18.4, 14.4, 16.8 |
| 5,000 | io_uring with multishot receives and a buffer ring | 19.2, 13.4, 14.8 |
| 5,000 | epoll, Reno | 18.4, 14.8, 14.5 |
| 200 | epoll, BBR | 12.7, 12.6, 8.1 |

Neither io_uring nor Reno gained beyond the noise, so neither was built. On 32 vCPUs, the generator needed 22 µs per request at
saturation, and system calls were 68% of a profile at 100,000/s. Seven cores at 500,000 requests/s allow 14 µs, which the kernel alone
uses up. That rate needs about ten generator cores (estimated), as with `--node-cpus 4`, or a second machine.

## The generator

One profile each at 20,000 requests/s:

| | System calls | Generator's total per unit of kernel time | CPU µs per request |
|---|---|---|---|
| A Netty channel per connection, a timer per request | 56% | 1.80 | 37.8 |
| Commit df4e8cc | 70% | 1.42 | 32.3 |

The time outside the kernel was spread over trivial methods that first touch an object, which suggests cache misses. The commit registers
sockets with the event loop directly, shares two buffers, keeps all timeouts in one queue, and counts a client's ready connections instead of
visiting all five. In the first profile, those parts took about 15%, 6% and 6% (channel and buffers, timers, choice). They were not
timed separately. Encoding, decoding and checking are about half of what remains. The second run had some retries, which overstate its kernel share.

**A bug in that commit.** Its timer expired every attempt that was overdue at that moment, even if the reply lay unread behind a long batch of
sends. A generator that was behind therefore retried answered requests, and fell further behind. On 32 vCPUs with `--node-cpus 4`, 280,000
requests/s collapsed to a goodput of 40,500 with the generator's 11 threads full; this bug is the probable cause. The loop now reads between the
timer and the expiry. That run has not been repeated.

## The nodes

Two profiles of a node with one loop, at 20,000 requests/s for the cluster:

| Work | Share |
|---|---|
| `send`, `recv` and `epoll` for clients | 19%, 4%, 2% |
| WAL thread; replica and applying; peer sockets | 14%, 13%, 9% |
| Recalls and their encoding | 13% |
| Netty's channels and buffers | 10% |
| Parsing, admission and scheduling | 10% |
| JIT compilers | 7% |

No method of Netty or of the request path had over 0.6%, so nothing there was changed. Dropping the channels would gain under a tenth.

On 32 vCPUs, the nodes used 11.2 cores at 100,000 requests/s and 14.7 at 267,000 (two builds). That is 21 µs for each further request,
near the roofline; the rest presumably is wake-ups, which become rarer as the loops fill. Polling or pausing before a loop blocks might
save some of them on both sides, and was not tried with these clients.

## A returning node

A node opened its ports once it had loaded its own disk, however far behind it was. Plain clients reconnect within a second and give it a
fifth of their recalls, which it refuses while it is over 16,384 entries behind. One request in 625 chooses that node four times,
so 58 failures suggest about 36,000 recalls during the refusals, or 0.4 s. This is inferred from the code, not from that run's logs.

Since commit ce794fb, a node that sees a leader listens only once it is within 2,048 entries of its peers, or 10 s after its start.
Without a leader it waits at most 0.5 s, because it does not campaign before it listens.

- **Rejected by reasoning:** accepting connections gradually. The kernel completes the handshake anyway, so a client would wait for its
  timeout instead of choosing another node.
- **Remaining:** for at least 12 s after it opened its ports, the node's loop used about 1.4 times the CPU of its peers' loops, at 6,000 requests/s.

## The p99 of 115 ms

The first guess, the kill and the restart, was wrong or incomplete: `steady` with the same clients had 207 ms, though under a profiler.
The second, BBR pacing on idle connections, was wrong: `ss -ti` showed pacing rates above 100 Gbit/s on every connection. In all these
runs the generator's threads were 75% busy on average, so its own backlog is the likeliest cause. That is not confirmed.

Commit 1feb47d, with the cheaper generator and the later listening, did not remove it. One run on 32 vCPUs at 100,000 requests/s, with 2.3% steal
time, had no failure, a generator at 4.3 cores, and a recall p99 of 139 ms. By second, with the handoff at 3 s, the kill at 7 s, and the ports open at 15 s:

```
81 49 33 21 2 4 4 57 12 4 7 18 6 14 45 109 77 72 174 36 2 246 251 178 32 47
```
