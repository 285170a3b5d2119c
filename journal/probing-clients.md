# Clients that probe

**Problem.** With [probes](probes.md), a recall takes one round trip instead of 2.4, but linearizability then depends on the client,
and each probe can wake a node for about 40 µs. The client must stay cheap from 3,500 to over a million requests/s, and must not
wait for nodes that it cannot reach.

## Java

| Question | Options |
|---|---|
| Where reports are kept | One `ProbeQuorum` for each recall costs three allocations and a store for each report (reasoned). Instead, the recalls of one event-loop iteration form a round with one command and one array of reports, and a single `ProbeQuorum` is refilled for each check. An attempt can join a round only before its command is encoded, so no code compares times. |
| Whose namespaces a node is asked for | One command for each node, without its own recalls' namespaces, would save a fifth of the lookups but need five encodings (reasoned). All get the same bytes. |
| A result that arrives before its reports | It is copied with its offsets into a pooled object. In a single-threaded loop over replies of the default mix, decoding took 603 and 640 ns, and 633 and 690 ns with that copy. |
| A repeat | It joins a new round instead of reusing the old reports. That costs two more probes, but also works after an epoch change, and needs no second kind of attempt. It replaces widening a round after a timeout, too. |
| Finding out who reports | An empty probe on each new connection, beside the first recalls, which take the barrier. Nodes count by the id in their reports, so five addresses of one proxy are no majority. Against the nodes of f513f7e, 3,538 of 3,538 recalls took the barrier, and none failed. |
| Telling a slow network from a busy one | Latency at saturation on loopback exceeds 1 ms, so the round trip is each node's lowest probe latency of 30 to 60 s, and of those the one that completes a majority. A client beside one node thus does not take the network for fast. |
| Who serves on a slow network | The leader never waits for a commit. But if it served everything, its successor would interpret the recall code (reasoned), so it gets three of four recalls, and only while it answers about as quickly as a probe. Counts of unanswered recalls cannot show that, because they grow with the round trip. |

### Variants

Commit c11d4bb selects them with `-Drelaymem.probes.mode`, `.followerPeriod` and `.width`, which were then removed. One run each of
`./relaymem bench --workload steady --round-trip-ms MS` on 32 AMD EPYC vCPUs; p99 varies by about 0.5 ms between runs. p50 at 10 ms was always 1.01 round trips.

| Variant | 10 ms, 3,500/s: p99 in round trips | Nodes' µs per request | 2 ms, 35,000/s: p99, ms | Nodes' µs per request |
|---|---|---|---|---|
| **Four probes, `REPEAT`, leader preferred** | 1.37 | 437 | 4.01 | 95.6 |
| `ONCE` | 1.62 | 430 | 4.48 | 95.6 |
| No preference for the leader | 1.45 | 449 | 3.89 | 103 |
| Two probes | 1.41 | 332 | 4.06 | 84.3 |

**Wrong guesses:** that the leader would matter much, and that four probes would lower p99. `REPEAT` takes most of the leader's gain, and this delay has no jitter. Four probes
stay despite their CPU, which is a third of a core over five machines: with two, a pause of either target makes every recall in flight wait for the timeout (reasoned).

`main-job` at 35,000/s and 2 ms had a recall p99 of 4.16 ms; of 1.87 million recalls, 885 were repeated and 454 took the barrier. On loopback at 280,000/s, 1.5% were repeated and 0.04%
took the barrier. The nodes used 27.2 µs a request and the generator 2.0 cores, against 33.2 µs and 1.9 cores without probes in a run with 3% steal time. At 3,500/s on loopback
the nodes used 307 µs (de32db7), above the goal of 250, although the client sends only the two probes that a majority needs.

### Repeats near saturation

A loaded node answers a probe milliseconds after another has executed the recall, and a hot namespace is written in between. Each
repeat goes to the leader, whose queue then causes more repeats. At saturation, 1feb47d repeated 18 to 21% of the recalls.

A shortened `main-job`, one run each, on 32 vCPUs with 7 to 11% steal time, so that no build met the limits:

| Offered | Build | Served | Recall p50, p99, ms | Nodes' µs per request |
|---|---|---|---|---|
| 700,000/s | f513f7e | All | 8.8, 55 | 20.7 |
| | 14be053, always probing | 681,671/s | 227, 1,180 | 24.5 |
| 650,000/s, another host | f513f7e | All | 6.2, 57 | 22.1 |
| | 3dd762a | All | 9.1, 213 | 25.2 |

Since 3dd762a, a client whose last 2,048 results had over 3% failures uses the barrier for 0.5 s; in that run, 95% of the recalls did.
The limit on a slow network, 15%, is a guess.

**That first form cost the main job its limit at 2 ms.** An election also fails a window of results, and the suspension then sent about 17,000 recalls (0.9%)
through the barrier: p99 was 4.86 and 5.02 ms on 14caac1, against 3.69 before. Since 7109582, the failures must last 0.4 s on a slow network. Three runs then had
506 to 1,190 such recalls, and a p99 of 3.84 to 4.02 ms. On loopback at 700,000/s, the suspension lowered p99 from 158 ms (9dd3841) to 12; the release has 5.5 to 8.6.

Not built: sending only hot namespaces through the barrier, and repeating with the
reported index on any node, which would spare the leader.

### The generator's cost

`steady --saturate` on an unmerged variant of d374fd4 reached 983,455 requests/s in one run, with 7% of the recalls repeated. The generator was the limit: 6.0 cores, or 6.1 µs a request.
Its roofline is 3 µs, and 1.4 million requests/s on seven cores need 5.

| Part | Share of the generator's CPU |
|---|---|
| `send`, `recv`, `epoll_wait` | 16%, 10%, 2% |
| Checking answers | 20% |
| Reading RESP numbers and strings | 15% |
| Confirming results | 2% |

**It was not made cheaper.** Reading one-digit lengths as one word took decoding from 603 and 640 ns to 588 and 551 ns in the loop above, under 1% of a request, and was discarded.
Not tried: a binary reply with fixed-width lengths, and a minimum batch for each `send`. With 1,000 plain clients at 100,000/s, system calls are 68% of the generator's 4.6 cores.

## Python

A blocking call cannot wait for a connection to a vanished node, which takes 1 s. So a thread opens probe connections, and a recall that
finds too few takes the barrier. redis-py's pool reconnects whenever a connection has unread data, which the two slowest of four reports always
are. Probe connections therefore have their own small pool, and skip late replies by their sequence numbers.

Recalls stay on their namespace's node, with `ONCE`. Sending them all to the leader would save up to 0.6 round trips on a hot namespace, but a client
with few requests cannot notice a busy leader (reasoned).

Probes cost this client CPU. On three nodes over loopback, on a machine with a load average near 40, a get took 209 and 196 µs with probes, and 149
and 101 µs without. With three threads over TLS, pausing each node in turn for 4 s left 9, 3 and 3 of 212, 154 and 235 recalls above 100 ms, and none wrong.

## Checks

`chaos` records the real Java client, because a second implementation would check only itself. Its partitions are a handler in the client's channels:
a TCP proxy would be bypassed by the addresses that the nodes announce.

- With the confirmation removed from `RecallConfirmer`, `ClientPartitionsTest` found 54 stale recalls among 6,041, and 55 that were older than an earlier recall.
  `ClientPartitionCheck` passed on that mutant, because the client stops probing without a majority. It is the client that reaches *all* nodes that finds an outdated one.
- `chaos --seed 1 --duration 20 --rate 1000 --round-trip-ms 2` failed three checks at a load average of 40. 112 replies took over 2 s. 29 replies contradicted their node's view; those examined
  were pipelined writes that got `NO_LEADER` from a leader, which 1d2a88e addresses. Two probed results seemed to revive an expired memory, but the check was wrong: it dated the expiry that
  a write performs to the index before that write.
- `chaos --seed 5 --duration 35 --rate 800 --background-rate 200 --round-trip-ms 4` passed all 28 checks, with 16,471 confirmed results, 2,136 of them during a client's partition.

## Changed addresses

Both clients repeat their discovery on a background thread. A refresh only after failures would lose an idle client, and only a periodic one would be slow.
Any node's list may be outdated, so a node leaves the client's list only once it also fails. In Java the same step resolves names again, off the event loop.
These paths are tested against scripted nodes only.

## Later changes

The repeats and the suspension are now those of [hot-namespaces.md](hot-namespaces.md). Clients with a low rate, and the number of probes on a slow network, are in [sparse-clients.md](sparse-clients.md).
