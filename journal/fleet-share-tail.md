# The tail of `fleet-share`: the tools' error and the product's

## Problem

At 35,000 requests/s, recall p99 was 26 to 29 ms with either kind of client, and only 5 to 12 while a node was down. The [delay line was the suspect](client-failover.md), but its only witness was an echo that ran on the generator's CPUs.

## Let the tools measure themselves

126f579f adds two counts to the report, for each second too:

- **Late packets.** A forwarder cannot see when a packet entered its queue, but knows when that queue was last empty. That bound, plus the time past the packet's due time, is compared with 0.5 ms.
- **Late sends**: arrivals that the generator sent over 1 ms late. Poisson arrivals sample its threads' stalls without bias.

All runs below are single, and none had a wrong answer. "32" is an idle machine with 32 AMD EPYC vCPUs. "12" is 12 of those on a busy machine, with one vCPU for each node, 3,000 namespaces, and the data on tmpfs.

| `fleet-share` without events | Forwarders; generator's CPUs | Late packets, % | Late sends, % | Recall p99, ms |
|---|---|---|---|---|
| 32, 35,000/s | 4, with the CPU that handles the disk's interrupts; 3 | **14** | 0.5 | 14 |
| 32, 35,000/s | 3; 4, with that CPU | 1.9 | 2.6 | 8.3 |
| 12, 28,000/s, forwarder threads free to move | 4; 3 | 0.15 | | 11 |
| 12, 28,000/s, each on its own CPU | 4; 3 | 0.15 | | 9.0 |
| 12, 20,000/s, BBR | 4; 3 | 0.004 | 0.6 | 7.4 |
| 12, 20,000/s, Reno | 4; 3 | 0.03 | 0.8 | 6.8 |

**The delay line was the main cause**, and seven CPUs are too few for both tools at that rate. A delayed network now gives each node an eighth of the CPUs, so 32 leave six to each tool (2861fbc5). The generator has the interrupts' CPU, on which it needs no thread.

- **Wrong guess: that two polling threads shared a CPU.** Pinning changed no count. It stays, because it costs nothing.
- **Wrong guess: BBR**, this kernel's default, which limits a busy connection to four packets for 0.2 s in every 10 s. Reno was no better.
- **The echo is no measure of the delay line.** Its p99 was 2.3 ms in the run with 14% of late packets: one flow uses one forwarder.
- With one vCPU for each node, the tail is the nodes' own: their loops waited for that CPU for 0.3 to 0.4 s a second in all. So 12 vCPUs cannot show whether the limit holds.

## Results, and what stands in the way

| On 32 | Late packets; late sends, % | Recall p50, p99; write p99, ms | Seconds' recall p99, ms |
|---|---|---|---|
| 3,500/s, all events in 28 s; five vCPUs a node, three forwarders | 0.001; 0.7 | 2.3, **5.1**; 9.4 | 3.2 to 7.2; 19 at the kill |
| The same in 40 s; four vCPUs a node, four forwarders | 0.01; 0.6 | 2.4, **5.2**; 8.1 | 3.3 to 6.7; 17 at the kill |
| 35,000/s on tmpfs, three forwarders; the leader's zone is killed after 8 of 16 s | 6.2; 1.8 | 2.6, 30; 53 | Before: 4 to 51. After: 27, 8.6, 6.2, 8.8, 5.8, 5.2, 6.0, 3.9 |

With all zones up, 99.1 to 99.8% of the results came from the client's zone. The loss of a zone failed no request, and that zone's clients [moved to probes](low-rate-probe-share.md). The limits held again after 6.5 s, but the tools' error in that run exceeds
the 1% that the limit allows. **35,000/s has not run with the new division of the CPUs.**

The first run failed one recall with `NO_QUORUM`. Its temporary patch set a socket option without checking that the channel was open, which fails all pending requests of that client. That is the probable cause; the second run had the check, and no failure.

**At 3,500/s the miss is not the delay line's.** Three things share the 1%:

- About 1.5% of the recalls meet an undecided write to their namespace, and wait for its commit (calculated from the skew and a write's 3 ms). They alone put the p99 near 4 ms.
- The seconds' p99 falls from 6.7 to about 4 ms during the first 20 s, and again after the restart. Compilation on the nodes is the likely cause.
- The generator sends 0.6% late, also in seconds without an event, although its threads hardly wait in a run queue. **Wrong guess: other clients' work on the same thread.** On 12, one thread sent 0.4% late, and three 0.6%.
  That leaves the wake-up of an idle vCPU, of which a recall needs about five. A generator that polls would show whether it is.

The keys of a TLS handshake's first message were generated on the I/O thread, which was a quarter of what opening connections cost it after a kill. c8e1824c moves that away. Its gain was not measured by itself.

## Packets

Once a delayed acknowledgement has timed out, Linux leaves its interactive mode, and can acknowledge the next reply at once. A client with 18 requests/s meets that about every second request. It now clears `TCP_QUICKACK` before a write that follows 40 ms without one (c736ff64).

| 3,500/s | Packets a request: in all; at the client |
|---|---|
| 12, with events, before | 7.27; 2.94 |
| 32, with events, the option set before every write | 6.95; 2.70 |
| 12, without events, c736ff64 | **6.73; 2.59** |

The client's floor is 2.56 (calculated): the request, the reply, and an acknowledgement whenever 40 ms pass without another request. The kernel has no longer delay.
**6 packets in all are not reached.** The [rest](barrier-rounds.md#which-messages-the-packets-are) is the barrier's 2.6, the writes' 0.8, and 0.7 bare acknowledgements between nodes. Linux sends one of those when a read empties a socket that has had two small
segments without an answer, whatever the option (from memory of its source, not traced). Fewer rounds would remove both, but add to a p99 that is already at the limit.

## `many-clients` and the generator

A profile of one thread with 144 connections, at 18.3 µs a request, has 64% in system calls. Half of all its time is `send`, which on loopback also runs the node's receive path and wakes it. The library has no part above 3%, so that workload stays bound by the generator's kernel time.

## With four CPUs for each node and six for the forwarder

One run each on 32 vCPUs, at 35,000 requests/s, without a failed request. Just over 0.1% of the packets were late.

| Events | Recall p50, p99, ms | Write p99 | The seconds' recall p99 |
|---|---|---|---|
| `main-job`'s | 2.7, 5.2 | 7.4 | 4.1 to 6.3, and 13 at the kill |
| Loss of the leader's zone | 2.6, 7.2 | 10 | 3.9 to 6.6, and 25 at the loss |
