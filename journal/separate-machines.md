# The main job on five separate machines

## The question

All figures with a network delay come from one machine, where a TUN device holds each loopback packet for a fixed time.
That model lacks four things: TLS, jitter, separate kernels, and a failure in which nobody sends a TCP reset.

**Do the results with the local delay hold on a real network, also when the leader's machine vanishes?**

The smallest cluster that answers this has five machines for the nodes and one for the generator.

## Method

Five virtual machines with 4 AMD EPYC vCPUs, and one with 8 for the generator; `fleet configure --max-memory 300m`, so with tokens and TLS.
Each build has its default loops. The [procedure](../docs/internals/benchmarking.md#separate-machines) is the 60 s `main-job`. The leader is either killed, or
*vanishes*: its machine loses all packets for 9 s, during which its process is killed. The round trip is that of TCP handshakes from the generator's
machine during the first 28 s of the load. Digests cannot be compared from outside; every id was read back.

The network is a tunnel in user space, on hosts with other tenants. **Its own p99, 13 to 22 ms, exceeds the recall limit.**

## Results

One run each, alternating; times in ms. No run had a wrong answer or a failed request.

| Rate; leader | Build | Round trip p50, p99 | Recall p50, p99 | p50 in round trips | Write p50, p99 | Write gap | Nodes' µs per request | Generator's steal time |
|---|---|---|---|---|---|---|---|---|
| 3,500; killed | a7626ed | 7.1, 22 | 9.2, 27 | 1.3 | 17, 37 | 110 | 660 | 23% |
| | f513f7e | 4.3, 13 | 10.4, 27 | 2.4 | 12, 23 | 111 | 568 | 12% |
| 3,500; vanishes | a7626ed | 5.3, 15 | 7.0, 20 | 1.3 | 12, 27 | 169 | 634 | 18% |
| | f513f7e | 3.1, 15 | 7.4, 30 | 2.4 | 12, 48 | 424 | 546 | 9% |
| 35,000; killed | a7626ed | 4.1, 21 | 6.5, 29 | 1.6 | 11, 33 | 108 | 97 | 9% |
| | f513f7e | 3.5, 18 | 8.3, 27 | 2.4 | 9.1, 27 | 113 | 75 | 4% |

**No rate holds the limits on this network.** A pair at 140,000/s says nothing about the nodes: by mistake it had one generator thread, which was full.

On an earlier set of machines, d374fd4 began with a quieter network: a round trip of 1.7 and 4.2 ms before the load, and 0.2% steal time. At 3,500/s, recall p50
was 2.2 ms and p99 6.7 ms; write p99 was 16 ms. Its next three runs had 15 to 25% steal time and a recall p99 of 31 to 59 ms. Five connections instead of 65 did not help.

## The answer

- **The count of round trips holds, and so does the failover.** A vanished leader stops writes for 169 ms (170 on d374fd4) instead of 424.
- **The gain in milliseconds mostly does not.** In each pair, the round trip itself was longer under the new build. At 3,500/s, its generator sent and received
  35,000 to 41,000 TCP segments a second, against 17,000 to 18,000. On this network a packet costs CPU time that the machines are short of, which is the likely cause.
  The local delay charges nothing for a packet, so it favoured four probes. Two probes should be measured here next.
- Whether the limits hold on a network with a steady round trip of 2 ms or less is still shown only by the local delay.
