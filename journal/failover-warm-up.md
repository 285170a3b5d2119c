# The leader's code is cold on a follower

## Problem

A follower never parses a write, proposes a batch or counts acknowledgements. When it wins an election, all writes move to it at once. The JVM's compilation log showed 142 first compilations and 111 optimizing ones
on the new leader in the five seconds after the kill, against 17 to 94 and about 13 on the others.

The method, here and below: `main-job --rate 50000 --duration 30 --set warmup_seconds=40`, five nodes on 3 of 32 AMD EPYC vCPUs of a busy machine, with
`RELAYMEM_NODE_JVM_OPTIONS=-Xlog:jit+compilation=debug,deoptimization=debug:file=jit%p.log`. Runs with the warm-up had `--io-threads 3`, and the one with a trap limit of 1 was longer. One run each. Counts do not depend on the other load; latency did, and is not reported.

## Options

| Option | Verdict |
|---|---|
| A longer warm-up against a bare engine | It reaches no consensus code. |
| Three real nodes inside the process | Not built. They need nine ports, and files: in the witness's tmpfs they could fill it and halt the node, and on the data disk they would add thousands of fsyncs. |
| Replicas with stubs for the WAL and the snapshots | Not built. The stubs would repeat the contracts of three large ports. |
| **Three `NodeCore`s on one thread, with a disk that discards its data** (e96c7793) | Chosen. It uses only the ports that the simulator replaces. |

It sends RESP requests through the real connection code in `legacy`, `shadow` and `raft`, stops the leader, and continues with its successor.

It runs in the background, once, when the cluster first has 5,000 writes/s. At every start, it would cost each test node and each quiet node several seconds of CPU for nothing. It waits for 10 s after the
ports open, because there is one optimizing compiler thread, and a restarted node needs it for recalls first. Nodes with fewer than three loops skip it.

## Result

| Warm-up | First and optimizing compilations on the new leader, in the 3 s from the kill |
|---|---|
| None | 129, 65 |
| 13,000 writes | 20, 47 |

**Wrong guess:** that 5,000 calls, the optimizing compiler's threshold, suffice. Most of those 47 were still methods that run for each write. The warm-up now ends with 30,000 writes (62733eb6). Its effect on latency was not measured by itself.

## The trap limits stay 0

One node with one loop served a replayed mix of 64 probed recalls, one probe of 96 names and 8 writes in each round. Two JVMs shared one core, so that both had the same interference. Cells are the loop's
median CPU time per request in µs, each from one pair.

| Compared with limits of 0 | With 0 | With it | Gain |
|---|---|---|---|
| The default limits | 10.44, 9.84 | 9.25, 8.79 | 11% |
| The same, in starts without the [boxed vector](recall-cost.md#a-boxed-vector) | 8.02, 6.36 | 7.59, 6.11 | 4 to 5% |
| `PerMethodTrapLimit=1`, after that fix | 9.95 | 9.10 | 9% |

So half of the known cost of 8 to 13% was one allocation. Part of the rest is that, with a limit of 0, creating a lambda that captures a value is a native call of 35 ns; those calls were 1.6% of the nodes' CPU.

With `PerMethodTrapLimit=1` and the warm-up, the handoff deoptimizes only 2 or 3 methods on each node, as with 0. **The kill deoptimizes 18 to 24**, against 1. They are what a reset peer connection reaches for the first time:
Netty's read path, `PeerLink`, the codec. The restart adds about 5. The temporary cluster has no sockets, so it cannot reach them, and nodes with one or two loops have no warm-up at all.

## A restarted node

In `main-job` at 450,000 requests/s on 32 vCPUs, recall p99 was 2 to 3 ms in ordinary seconds, and over a second for 4 s after the restarted node opened its ports. The client probed at that rate. The cause was not traced.
A [long warm-up before the ports open](cold-start.md#optimizing-before-the-ports-open) had cured such seconds before, and was later [removed](one-host-removals.md).

It is back in a narrower form: only with at least three loops, only after the node has caught up with a cluster that has 5,000 writes/s, and only until the compiler is mostly idle, for about 6 s at most. The node replicates and
votes meanwhile. The cost is that four nodes carry the load for that much longer. Its effect (60fc3f86) has not been measured. Just before it, a832c0be had no stall at the restart in one run at that rate, and in `expiring` a collapse of 7 s when the
restarted node opened its ports. That run had another collapse without any event, and generator threads without headroom.

## What remains

- A warm-up that also resets and redials a real peer connection might make `PerMethodTrapLimit=1` safe, for 5 to 9%.
- A restarted node in a cluster with many recalls but few writes still opens its ports with code that is not optimized.
