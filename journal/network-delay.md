# A benchmark that looks like a deployment

## Problem

Every headline figure came from loopback, where a round trip costs 0.1 ms. On five machines a recall took 2.4 round trips, and
missed its limit at 3,500 requests/s; no local run could show that. The benchmark also favoured relaymem: only its nodes pinned
their threads, every request went through its own client, and "recovered" meant one good second.

Except for the baseline, the runs below are functional checks on 8 vCPUs with a load average of 17 to 26. They say nothing about
speed or accuracy.

## The delay

| Option | Verdict |
|---|---|
| `tc netem` | The development kernel does not have it. |
| A timer inside the nodes and the client | Not built: it changes the measured code, and cannot measure an older build or a peer. |
| TCP proxies, as `chaos` has between peers | Not built: `MOVED` and `CLUSTER NODES` name the real ports, and a proxy acknowledges data at once, so TCP itself sees no delay. |
| A network namespace that routes loopback through a TUN device | Kept. It covers every process, and needs only `unshare` and `ip`. |

- A JVM cannot enter a user namespace once it has threads, so the command runs itself again below `ForwarderMain`. The forwarder is
  thereby a separate process that does not allocate, and the generator's collections do not delay packets.
- A sleeping forwarder adds up to four wake-ups to a round trip, and the sending node pays for two. With CPUs of its own it polls
  instead, one device queue on each. In `chaos` and the tests it sleeps, because they must run on two cores.
- In the first version, `chaos` delayed peer messages twice, before and after its partition proxy. The proxy's ports are now exempt.
- A packet's delay starts when it is read, so a forwarder that falls behind adds time. The report therefore divides by the round trip
  that it measured during the run. The first run showed why: 10 ms became 13.1 at p50 and 41 at p99 on the overloaded machine.
  Recalls of f513f7e took 2.61 of those round trips at p50, within the 2.4 to 2.7 of five machines.

Not known at first: the forwarder's accuracy at 35,000 requests/s. At a load average of 34, 2 ms became 6.8, and 1,000 plain clients fell
seconds behind at 3,500 requests/s while the generator got 0.38 of a core. No answer was wrong.

On 32 vCPUs at that rate, two forwarder CPUs turned 2 ms into 2.42 ms for f513f7e, and into 10.4 ms once barrier rounds overlapped (caaa699).
Four gave 2.21 ms, with a p99 of 2.70, and are now the rule.

## Baseline at 10 ms

The nodes of f513f7e and 0f38710 ran alternately on 32 AMD EPYC vCPUs, both under the generator and Java client of 0f38710:

```sh
./relaymem bench --build CHECKOUT --workload steady --rate 3500 --round-trip-ms 10 --duration 6 --set warmup_seconds=8
```

| Nodes | Steal time | Measured round trip, p50 and p99, ms | Recall in round trips, p50 and p99 | Write in round trips | Nodes' CPU per request, µs |
|---|---|---|---|---|---|
| f513f7e | 12.2% | 12.1, 19.2 | 2.70, 4.11 | 2.48, 3.81 | 855 |
| 0f38710 | 11.0% | 11.4, 21.4 | 2.81, 4.97 | 2.47, 4.97 | 974 |
| f513f7e | 5.8% | 11.3, 16.9 | 2.62, 3.40 | 2.23, 2.90 | 970 |
| 0f38710 | 5.1% | 11.0, 14.3 | 2.62, 3.43 | 2.25, 3.17 | 1,007 |
| f513f7e | 1.4% | 10.9, 13.6 | 2.55, 3.11 | 2.18, 2.59 | 1,084 |
| 0f38710 | 0.4% | 10.8, 14.1 | 2.56, 3.09 | 2.17, 2.53 | 961 |

No answer was wrong and no request failed. The tail follows the steal time, so the last pair is the baseline. The warm-up was short,
so the CPU figures probably include compilation. Even in the last pair, the measured round trip was 0.8 to 0.9 ms above the option at
p50, and about 4 ms at p99.

**A wrong guess:** that such a run takes 35 s. It took 76 to 99 s for 14 s of traffic, presumably because loading 300,000 memories and
reading back 600,000 ids also pass through the delay. The script's timeout of 112 s therefore ended each following run with
`--set client=plain` before its report. Plain clients have no baseline yet.

## CPUs

Each node gets a sixth of the CPUs, because the generator costs about as much as one node. A pool of spare CPUs for all nodes would
help a restarted node's compiler on 8 cores, but a node would count them as its own, and no deployment has one. The cost of equal
shares is that a leader, or Redis's primary, cannot use the followers' idle CPUs; `--node-cpus 0` measures that case.

## Another build

Putting the other build's jar on the nodes' class path would leave formatting to this build, whose files an older node need not
read. Its `cluster start-node` under `taskset` would see five nodes on one CPU and delay compilation. So its `cluster up` creates
the files, and its `node` command runs them. Its nodes have therefore been restarted once before the run, and a restart includes
the launcher script.

## Workloads

- **Plain clients choose among their established connections.** If they also chose a dead node, a fifth of the requests of 10 s
  would wait for the 20 ms backoff. That is 3.3% of the run, so no server could meet the limit at any rate.
- They have their own encoder and retry logic, so that nothing the Java client gains can reach them. They share its reply decoder.
- **The noisy user's million memories are written during the warm-up**, with one absolute expiry time. With a TTL, expiry would be
  spread over the loading time, and the run would measure the loading.
- The noisy user runs in the generator's process, on its own threads. Its 60 MB replies caused 26 pauses in 20 s, under 1 ms in
  total. A separate process would also keep the collector off the generator's CPUs; it was not built.
