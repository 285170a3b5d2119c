# The client's CPU per request

## Problem

The generator needed 7.3 µs a request, so its seven cores ended below 1,000,000 requests/s. Most of that is the Java client, which users share. The aim was 4 µs.

| Share of the generator's samples in 1da26b19, one thread at 160,000/s | |
|---|---|
| Checking answers; creating requests | 23%; 7% |
| `send`, `recv` and `epoll_wait` | 16% |
| Parsing replies | 11% |
| Cache misses on a reply's attempt, its call and that call's neighbors in a list | 10% |
| **Disk interrupts**, which this machine delivers to its last CPU | 10% |

The benchmark gives the generator the last CPUs, so look at `/proc/interrupts` before comparing its cost.

**The cost is per packet more than per request.** At 110,000/s, `send` was 26% of the samples: an estimated 14 µs a call, half of it to wake the node's idle CPU.
A thread with spare time spends it on smaller batches, so it was about 90% busy at 110,000/s and at 160,000/s. Only its cost at saturation shows its capacity.

## Changes

All figures are from 12 of 32 AMD EPYC vCPUs on a busy machine, with `./relaymem bench --workload steady`. Separate runs differed by 20%. So, unless a row says otherwise, one run changed
the variant every second, and a cell is the median of 7 or 8 seconds. 11e7dd90 has all variants as system properties in `Variants`.

| Change | Before | After | Kept |
|---|---|---|---|
| Lengths and integers from whole words; the best of 40 loops over replies of the default mix | 636 ns | 535 ns | Yes |
| `Recall.copyOf` without streams, and scores without `Double.parseDouble`; the same loop, less the decoding | 1,830 ns | 1,300 ns | Yes |
| Pending calls in blocks of 32 instead of a linked list | 2.6% of the samples | 0.6 to 1.9% | Yes |
| Loading the next 32 calls in one loop, to overlap their misses; generator at 170,000/s | 8.1 µs | 8.2 µs | No |
| One connection for each node instead of a new one for each send; nodes, generator at 170,000/s | 33.0, 8.6 µs | 32.6, 8.2 µs | Below 32,000/s |
| The same against the nodes of 1da26b19 at 110,000/s, one run each; nodes, TCP segments | 49.2 µs, 0.46 | 44.5 µs, 0.30 | |
| Sends at least 0.45 ms apart; `client=api` at 70,000/s: nodes, generator, recall p50 | 58.5, 19.0 µs, 0.66 ms | 51.1, 16.3 µs, 0.90 ms | Yes |
| In addition, the public client's thread sleeps between passes 0.25 ms apart | 51.1, 16.3 µs, 0.90 ms | 49.4, 15.0 µs, 1.13 ms | Yes |

With `client=api`, the generator's figure includes its own thread, which takes about 6 µs, and the client's.

**Connections.** Nodes now move connections between their loops by load. Seven busy connections on three loops leave one with 43% of the work, so at high rates the connections take turns again (28f5f1ee).

**When to wait for a batch.** Waiting must not slow callers who each wait for their answer.

| Rule | Result |
|---|---|
| While 32 requests are in flight (11939052) | Wrong guess: they are answered during the wait, so it rarely applied. 0, 0.45 and 0.95 ms gave 8.7, 8.2 and 7.9 µs at 170,000/s. |
| While the pending requests are under three quarters of their recent peak | 16 blocking callers against a mock lost 13% of their rate. |
| **The same, with a peak of at least 64** (d7b423ef) | 128 blocking callers showed no loss, within a large noise. |

**Wrong guess: that larger batches always pay.** On 32 vCPUs at 900,000/s, waiting for up to 256 requests gave a recall p50 of 3.1 ms and a p99 of 27 in a profiled run, against 2.2 and 9.5 ms
without waiting and without the profiler, at equal CPU. The wait now ends at 24 requests, which a thread with 100,000/s has within 0.25 ms. That limit was not measured.

Sleeping only when a submission was waiting gained nothing (16.6 against 17.1 µs): most wake-ups came from reply packets.

## Under a backlog

On 32 vCPUs, runs at only 450,000 requests/s collapsed for 4 to 8 s, with or without an event. **The generator's threads were saturated.** At 513d927d, `steady` without probes left over 1% unsent with four
threads (3.6 cores), and had a recall p99 of 3.6 ms with seven. `expiring` did not collapse with seven either.

The client had made that worse: each millisecond, it visited every scan older than 10 ms to cancel the abandoned ones. 2e9a9a84 does so every 100 ms. The same commit uses the connection with the fewest
unanswered recalls, and bounds the round trip in the hedge delay by the median latency. The three were not measured apart. The last is a guess at a constant p99 of 100 to 120 ms in runs without probes, which was not reproduced.

| One generator thread, 16,384 requests in flight; two alternating runs each | Thousands/s | Generator's µs |
|---|---|---|
| Before 2e9a9a84 | 198, 182 | 5.3, 5.7 |
| With it | 225, 216 | 4.8, 4.9 |
| And loading the next 32 calls in one loop, again; not kept | 209, 209 | 5.1, 5.1 |

## Result, and what stands in the way

At saturation on 12 vCPUs, the generator took **4.6 µs** with probes, of which 18% were repeated, and **4.0 µs** with the barrier, at 510,000 to 550,000 requests/s (11939052, before the checker was made cheaper).
**In an open loop it misses the aim**: on 32 vCPUs it took 6.1 µs at 280,000/s and 5.8 to 6.9 µs at 900,000/s with the barrier, and `client=api` took 13.5 µs and served 268,000 of 300,000/s (c51e7d87, 9188deed).

- Nodes answer one batch in several packets, and each can wake the client.
- `RelaymemClient` has one I/O thread, which also creates every string of every answer: 1.3 µs for the mean recall. Decoding on first use would move that to the caller, but `Memory` is a record.
