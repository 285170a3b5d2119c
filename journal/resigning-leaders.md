# A leader that is slow, lossy or unreachable resigns

## The problem

A leader whose peers still hear it was never replaced, however badly it served. One `leader transfer` cured each case at once, and the same
faults on a follower cost nothing. So only the trigger was missing. The danger is the trigger itself: one that fires on load makes
leadership cycle exactly when the cluster can least afford it.

Method: five nodes in `finalized`, `bench --workload steady --rate 3500`, data on tmpfs with 1 ms for each fsync. Packets are dropped by
`nft ... numgen random mod 100 < N drop` on the leader's address; "stopped" is SIGSTOP for 50 of every 100 ms. A second is outside if recall p99 exceeds 5 ms or write p99 15 ms.
All runs are single, on a busy machine with 32 AMD EPYC vCPUs: 1da26b19 on 3 of them with faults of 12 s, the new code on 12 with faults of 10 s.

| Fault of the leader | 1da26b19: seconds outside; failed | Now | Leader moved after |
|---|---|---|---|
| None, first and last | 5 and 0; 0 | 0 and 0; 0 | |
| Stopped half of the time | 12; 0 | 7, and 2 in a repetition; 0 | 1.1 and 1.2 s |
| Four busy loops on its CPU | Not run | 3; 0 | 1.2 s |
| 1% loss | 7; 0 | 1; 0 | 0.8 s |
| 5% loss | 12; 0 | 1; 0 | 0.3 s |
| Unreachable from clients | 12; 920 | 1; 0 | See below |

In the first run of the stopped leader, the five seconds after the move had 6 to 10% of steal time. The repetition and the busy loops ran on 20 shared vCPUs without steal time.
The target is 2 s, so the busy loops miss it by one.

## Where the evidence comes from

The plan was to compare round trips: all of the leader's links are slow, while the followers' are not. That was not built. The reports that
measure them are sent four times a second, so at 1% loss almost none is delayed, and a round trip includes the leader's own queue, so it
rises with load. The kernel has better counters, and they need no protocol. Only one bit travels: "I am impaired".

### CPU

| Signal | Sees | Misses or confuses |
|---|---|---|
| Lateness of a timer on the replica's loop (not built) | Everything | A long iteration, or a wait for the engine's lock, which one client can cause |
| Late wake-ups of a thread that only sleeps | SIGSTOP, cgroup throttling, a descheduled vCPU | Busy neighbours, because the scheduler prefers a sleeper. Collections, which are subtracted. |
| The replica thread's share of time in the run queue (`schedstat`) | Busy neighbours | It grows with the thread's own load, so a leader always looks worse than its followers. |
| Its mean wait for each wake-up | The same | Nothing that we found |

The last row was the useful find. Medians of five nodes that share 3 vCPUs with the generator:

| Period | Share in the run queue: leader; followers | Mean wait, µs: leader; followers |
|---|---|---|
| Bulk load | 0.71; 0.51 to 0.61 | 1,621; 1,474 to 2,476 |
| Warm-up | 0.55; 0.39 to 0.48 | 832; 610 to 707 |
| Steady | 0.41; 0.28 to 0.32 | 227; 212 to 253 |
| Leader on one vCPU with 4 busy loops | 0.57 to 0.89 | 800 to 5,000 |
| With 16 | About 1 | 10,000 to 80,000 |

The mean wait is a property of the machine, not of the role. So a leader resigns from 500 µs, and a node is no successor from 250 µs. In those runs all five nodes
were starved during the bulk load, and none resigned. A process that uses 70% of its own CPUs is never starved, because its work would follow the leadership.

The first threshold was 1 ms, and missed four busy loops at 3,500 requests/s. An earlier experiment with busy loops was void: with scheduler autogroups, loops
that a script starts share a group with its load generator, and starve that instead. They need `setsid`.

### Packet loss

`TCP_INFO` has retransmissions, minus those that the receiver reported as duplicates, and segments that arrived out of order. The latter found a loss of 2% in the inbound
direction alone, after 0.8 s. Netty exposes neither the duplicates nor the segment counts, and a count without a share would fire on 0.01% at the top rate, so the call is made directly.

A lossy follower shows on one connection. With 5% loss on one follower, and on two of four, the leader stayed.

### Clients

Stock clients cannot ask for forwarding, and only repeat their topology query.

| Trigger | Verdict |
|---|---|
| A follower names itself as master to an address that repeats the query | Not built. Many processes that start on one host look the same, and the nodes would disagree on the master. |
| Followers report redirected clients, and the leader resigns if it has none | Not built. It needs a message, and begins only after the clients' timeout of 2.5 s, so they would miss their first refresh. |
| The leader resigns when its requests cease | Not built. Every pause of a job would move it. |
| The same, if TCP keepalives to its last clients also go unanswered | Chosen. A paused or idle client's kernel answers. A leader that serves nobody can resign at no cost. |

Time to the first write of 40 redis-py 7.4 clients with `socket_timeout=2.5`, three nodes, one run:

| The leader loses | 1da26b19 | Now: median; last |
|---|---|---|
| Its clients | Never, in the review of that release | 2.9 s; 2.9 s |
| Its peers | 40 of 40 stayed on it for 20 s | 2.0 s; 2.0 s |
| Both, as when it vanishes | Not repeated | 2.8 s; 2.9 s |

The first version also required that nothing was received from the client. A test with a one-way loss showed that its retransmissions still
arrive, so two retransmission timeouts of a reply now count by themselves.

With the Java client, the leader moved after 1.7 s in one run, and stayed in another, in which the client wrote through a follower (`CLIENT FORWARD ON`) and no request failed. Probably it had a single connection, which
is too little evidence.

A node without a quorum could answer the topology query with an error, or name a peer. It names a peer: an error would keep a client that has only this
address from the healthy clusters of a fleet, and would fail the discovery of released clients.

## Not cycling

A holdoff on each node allows as many quick transfers as there are nodes. So every node doubles its holdoff when it sees an impaired leader
replaced. It halves only while a leader stays unimpaired, so a transfer that helps costs the next fault nothing.

With 2% loss on all packets, the second transfer came 2.1 s after the first, not 5 s. The followers poll each 100 ms, and the bit had arrived
together with the transfer. They now read the former leader's bit when the leader changes; it lasts for 10 s. A repetition still had two transfers
in 10 s, which the holdoff allows; we did not record their distance.

At 400,000 requests/s on 20 shared vCPUs, close to saturation, no leader resigned in two runs of 25 s, although two nodes were briefly impaired.

## A leader that is only somewhat slow

With all 26 cases measured ([the table](figures-of-operations.md#gray-failures)), we varied the strength. One run each, with faults of 7 s:

| The leader | Write p99, ms | Resigned |
|---|---|---|
| Stopped for 10 of every 100 ms | 13 | No, and rightly |
| For 20 | 24 | **Never**: the measured share was just below 20% |
| For 50 | 50 | After 1.0 s |
| Beside one busy loop; four | 7; 46 | No, and rightly; after 1.3 s |
| All nodes stopped for 40 of every 100 ms, in turn | 50 | Once, needlessly |

The share of paused time is the wrong measure: what breaks the limit is a pause of 15 ms that hits 1% of the writes. So `frequent_pauses` counts such pauses, and the sampler sleeps for 10 ms instead of 20 to see them.

A lower threshold for the one bit was rejected on paper. Followers would have to report themselves after two pauses, and a starved leader on a slightly noisy machine would then have no successor. A second bit says "at most one pause in 5 s", and only the
new impairment needs it. If each window has a pause with the same probability on all five nodes, a leader has nine in 25 while some follower has at most one in under 1% of the periods.

The needless transfer was a tie: the leader was starved, and the followers contended, after the same five windows. Three in a row now make a node contended.

On 80 machines with one vCPU each, about 90% busy with 20% steal time, 16 clusters had 22 resignations in 6 minutes, 17 of them in the first minute of a bulk load, and no failed request. That is no cycle, but they gained nothing. Probably the
steal time kept a saturated process below 70% of its CPU, while its replica thread waited for its other threads. Waits now count only below 50%. That was not run on those machines again.

**`frequent_pauses` (4b288c04) was removed again.** On [400 machines](fleet-in-three-zones.md) with 9% steal time, it caused 804 resignations in 80 clusters within 11 minutes, against 29 for starvation. The estimate above assumed equal and
independent pauses on all nodes. Probably they come in bursts and follow the load, so that a follower looks undisturbed until it leads. The holdoff halves whenever the leader is unimpaired for a while, so it never grew far.
A leader that is stopped for 20 of every 100 ms therefore stays again.

## What stands in the way

- One bit cannot say "less starved". With 16 busy loops on the leader's CPU and merely contended followers, the leader stayed.
- The CPU trigger needs a second, because a shorter one would fire on compilation and on a busy test machine. That second, and the next with the successor's cold code, are outside the limits.
- A leader that some clients reach stays, and the stock clients that do not reach it stay stuck. A follower that named itself as master after repeated queries would free them, but the nodes must name one leader.
- Jedis does not refresh its topology after `CLUSTERDOWN`, going by its documented behaviour here, so it should need `topologyRefreshPeriod` to leave a leader without a quorum. Only redis-py was measured.
