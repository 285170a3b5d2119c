# One cluster as a fleet sees it

**Problem.** On 400 machines, the default client's recalls took 69 ms, and 12 ms without probes. On one machine with a delay, probes had always won.
Two things differed: no client batched there, and a packet cost CPU time. `fleet-share` adds the first, and the delay line the second.

## Design

| Question | Choice | Rejected (reasoned) |
|---|---|---|
| Which zone sent a packet? | The source address. Nodes already bind theirs, so the nodes of 1da26b19 need no change; the generator binds its clients' sockets. | A network namespace for each zone: three forwarders, and no way to put one generator into all. |
| 192 independent clients | One client core each, with its own connections and state, on the generator's event loops. | 192 `RelaymemClient`s: 384 threads on three cores would measure the scheduler. The periodic discovery of that class is therefore missing. |
| The cost of a packet | A serial link for each node, and one for the clients of a zone. | Burning CPU in the forwarder delays all hosts alike. A fixed extra delay never queues, and queueing was the finding. |
| Counting packets | In the forwarder, by address. | `/proc/net/snmp` has only the total. |
| Where a result came from | The client names the node. | Bytes between zones mix in probes and replication. They are reported too. |

The clients of a zone share a link because a real client machine also serves 79 other clusters. With delays that differ by pair, the forwarder's
ring became a heap. The receiver's link is reserved when a packet arrives, not when it is read: otherwise a packet from a distant zone would block
the link for packets that arrive before it.

The first version read all ids back through the 192 clients, one packet for each. Loading and reading back now use one client of each thread.

## The finding, reproduced

The nodes and the Java client of 1da26b19, on 12 of 32 AMD EPYC vCPUs of a busy machine (steal time under 1%), one run each, without events and with 3,000 namespaces:

```sh
./relaymem bench --build CHECKOUT --workload fleet-share --rate 3500 --node-cpus 1 --set duration_seconds=8 --set warmup_seconds=14 \
  --set 'events=[]' --set phase=raft --set 'namespaces=[{"count":3000,"memories":10,"traffic_weight":1,"size_sigma":1.2}]'
```

| Client | `client_packet_cost_micros` | Recall p50, p99, ms | Write p50, ms | Packets per request: in all; at the client | Results in the client's zone |
|---|---|---|---|---|---|
| Default | 0 | **1.87**, 9.0 | 4.4 | 14.1; **12.6** | 35% |
| `probes=false` | 0 | 3.55, 7.9 | 4.5 | 11.5; 3.0 | 33% |
| Default | 90 | **754**, 1,049 | 860 | 33.4; 11.6 | 30% |
| `probes=false` | 90 | 3.62, 7.7 | 4.1 | 12.1; 3.0 | 33% |

While packets are free, probes halve the latency, which is what misled their design. A zone's link carries 1,167 requests/s, so at 12.6 packets
each it is full at a cost of 68 µs, and at 3.0 packets at 286 µs. Between the two, the default client collapses and the barrier does not notice.

The direction is that of the 400 machines, and so is the count without probes (2.9 there). The size is not: the cost of 90 µs was chosen to
overload the link, and the real machines were only close to that. The default client sends more packets here than there (8.4), probably because
each of these connections is idle for 55 ms, so every reply gets an acknowledgement of its own. In the collapsed run, 99.6% of the recalls ended
on the barrier, and the client still sent 11.6 packets per request.

## With zones

The same command without `--build`, with 10 s after a warm-up of 20 s, at 2a1e5c20, where nodes know their zones and a client with a low rate
takes the barrier of a near node:

| Client | Recall p50, p99, ms | Write p50, ms | Packets per request: in all; at the client | Bytes between zones | Results in the client's zone |
|---|---|---|---|---|---|
| Java | 2.29, 6.3 | 4.1 | 11.2; 2.8 | 1,256 | 99.8% |
| Plain | 2.16, 8.5 | 4.3 | 12.2; 3.1 | 1,307 | 100% |

With 1da26b19, 1,708 bytes per request crossed a zone with probes, and 1,823 without. The packets between nodes are what remains.

## What the workload still distorts

- **TLS handshakes.** Real clients perform theirs side by side, each on its own machine; here they share the generator's event loops. In a
  profile of 22 s with one kill and one restart, handshakes took 3.8 s of the generator's CPU time, and all requests 4.2 s. **A wrong guess**
  followed: that they explain the p99 after a kill. That run was overloaded, and its requests timed out. On 12 vCPUs, the 5 s after a kill had these
  p99s, so the handshakes stay on the event loops. The seconds after a restart have not been compared.

  | Variant | Recall p99, ms | Write p99, ms |
  |---|---|---|
  | TLS | 10.4 | 39 |
  | TLS, with the engine's delegated tasks on virtual threads | 9.4, 9.7 | 45, 30 |
  | `tls=false` | 10.9 | 52 |

- **Compilation.** At 1,500 requests/s, after 30 s of warm-up on two shared CPUs, the compiler was still 55% of the generator's CPU time. Its CPU per request at low rates
  says nothing about the client. At 35,000 requests/s on 32 vCPUs it was 54 µs (9188deed).
