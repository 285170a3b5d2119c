# Bugs found by the recorded workload

These first runs shared 8 cores with other work, at load averages of 15 to 43. That makes their latencies useless as
figures, and widens every race. None showed a lost write, a stale recall or a wrong result.

| Run | Requests | Replies that contradict the view (P8) | Replies after more than 2 s | Other violations |
|---|---|---|---|---|
| `demo` | 117,565 | 2 | 743 | 0 |
| `chaos --seed 2 --duration 45 --rate 800` | 76,500 | 15 | 447 | 0 |
| `chaos --seed 3 --duration 40 --rate 800`, after fix 1 | 56,862 | 0 | 273 | 0 |
| `chaos --seed 4 --duration 40 --rate 800`, after fix 2 | 43,829 | 0 | 145 | 0 |
| `chaos --seed 5 --duration 40 --rate 0` | 739,983 | 0 | 5,025 | 0 |

## 1. A healthy leader answered NO_LEADER

- **How it showed.** Ordered RESP writes got `NO_LEADER` after 1.8 s, between two samples with the same `view_version`
  and `accepts_writes: true`.
- **Cause.** They had used up their deadline behind earlier commands on their namespace. An expired request was reported
  as a failure of the cluster, wherever it had spent the time.
- **Fix.** Time lost in any local queue gives `OVERLOADED`.

## 2. A restarted node blocked its event loop while applying its backlog

- **How it showed.** In both of two demos, the restarted node answered after up to 5.5 and 7.5 s. Even its status took up
  to 1.5 s.
- **Cause.** Applying was bounded by a number of entries per turn of the loop, and uncompiled code on a busy machine
  needs far longer for that number.
- **Fix.** Applying is bounded by time, 1 ms per turn. The slowest reply in the next two runs took 3.1 s.

## 3. Backpressure hid the waiting time from the deadline

- **How it showed.** In seed 3, 229 ordered replies of one node were late within 2 s, and none of its unordered or HTTP
  replies. In seed 5, 92% of the late replies were ordered.
- **Cause** (inferred from that pattern). With fix 1, the server stops reading a deep pipeline, and starts a request's
  deadline when it parses it. Unread commands age in the socket, and then get a whole deadline of their own.
- **Fix.** The server keeps reading up to 2,048 open requests, and answers `OVERLOADED` after 1.3 s in a local queue. The
  deadline went from 1.8 s, whose errors reached the client after 1.83 to 1.97 s, to 1.65 s.

## 4. The digest report counted no node as equal

- **How it showed.** 2,323 comparisons had neither an equal nor a different node, so the digest check reported
  `NO EVIDENCE`. A check that looked only for differences would have passed.
- **Cause.** The `cluster` module read the field `comparison`, and the server sends `result`.
- **Fix.** The tool reads `result`. Every checked run requires five equal digests through that code.

## 5. A new cluster on an oversubscribed machine answers late in its first seconds

With all fixes above, `chaos --seed 1 --duration 20 --rate 1000` at a load average of about 40 still had 199 replies
after 2 to 3 s. All were sent in the first 4 s of load, to all nodes and over all protocols; none was late during the later
faults. The suspected cause is class loading and compilation in six JVMs that each get a fraction of a core. The check's
bound and the workload were left unchanged.

## The long campaign

Seeds 1001 to 1024 ran with `--duration 160`, and 1101 to 1104 with `--duration 30 --rate 0`: four at a time, each on 8 of
32 virtual AMD EPYC cores, at load averages of 60 to 80. Each seed ran once, and no check changed. The 27 runs that started
lasted 96 minutes, with 920 planned faults, 27 handoffs, 24.0 million requests and 4.3 million acknowledged writes. Only the
2 s bound was violated.

| Commit | Seeds | Requests | Failed seeds (late replies) |
|---|---|---|---|
| b8b3d5b | 1001 to 1008, 1101, 1102 | 7,784,802 | 1001 (4), 1002 (115), 1004 (302), 1005 (15); 1101 did not start |
| 51148a6, with fixes 6 and 7 | 1009 to 1016, 1103 | 7,508,958 | 1014 (10) |
| af9b5c4, with the experiment of 8 | 1017 to 1024, 1104 | 8,733,841 | 1017 (1), 1020 (2) |

Seeds 1002, 1005, 1008, 1011, 1014, 1017, 1020 and 1023 had `--rate 10000`, and the others up to 1024 had 3000.

## 6. The free ports overlapped the ephemeral range

- **How it showed.** In seed 1101, a node could not bind port 18113, which had been free seconds earlier.
- **Cause** (inferred). That host's ephemeral ports start at 16,384, so an outgoing connection could take the port.
- **Fix.** The search ends below 16,384. A host whose range starts lower still has the race.

## 7. A slow event loop refused one expired request per iteration

- **How it showed.** Every late request was sent within 1.9 s after a restarted node had opened its ports. Status requests
  then took 20 to 800 ms, and `OVERLOADED` replies left at a few per iteration, up to 2.9 s after their requests.
- **Causes.** An expired request behind another on its namespace went to the replica to be refused, so a chain needed an
  iteration per link. Expired recalls were refused within the time slice for execution, which in interpreted code covers
  about one recall. The timeout also ignored the iterations before parsing.
- **Fix.** An expired chain is refused in one iteration, expired recalls are collected every 20 ms outside the time slice, and
  `RequestTimeout` subtracts four times the slowest recent iteration. The three were measured only together, and on other
  seeds: 436 late replies in 9 runs before, and 13 in 18 runs after.
- **Rejected, reasoned.** Counting from the start of a connection's backlog would expire everything under sustained
  saturation. A short timeout during a node's first seconds would refuse requests on a fast machine too.

## 8. Open: a node that has just started can still answer late

[A later entry](answer-bound.md) removes one cause.

Seed 1014 had ten HTTP replies after up to 2.07 s in a node's first second. In seeds 1017 and 1020, the three late requests
(2.1 and 2.5 s) were sent within 20 ms after SIGCONT, to nodes that had opened their ports 7 and 2 s earlier and had a backlog in
their sockets. Both of seed 1020 were successful recalls, and where they waited is unknown. The check exempts a node until its
`START` event, which follows the opening of its ports; about 200 further replies in those 18 runs took up to 2.7 s, most of
them sent in that interval.

Class loading was a mostly wrong guess. Commit af9b5c4 loaded the project's classes and the HTTP and JSON libraries before the
node started, and the next commit removed that:

| | 51148a6 | af9b5c4 |
|---|---|---|
| Slowest status or health request in a node's first second, median of each run | 186 to 307 ms | 131 to 236 ms |
| The same, maximum of all runs | 1,174 ms | 1,388 ms |
| Typical restart of five nodes | 3.8 s | 4.3 s |
| Failed runs | 1 of 9 | 2 of 9 |

## 9. Open: the demo misses the 2 s bound on few cores

These runs of `taskset -c CPUS ./relaymem demo` used commit 51148a6 on the same machine. The first began during the last chaos
run, and the other seven ran together, each on its own cores. All passed the other 19 checks. The first acknowledged fewer
than 25 writes/s for its first 10 s of load, and needed over 20 s to restart a node.

| Cores | `-XX:TieredStopAtLevel=1` | Late replies | Duration |
|---|---|---|---|
| 2 | No | 2,213 and 282 | 101 and 103 s |
| 2 | Nodes | 61 and 232 | 77 and 76 s |
| 2 | Nodes and recorder | 700 and 1,091 | 78 and 77 s |
| 4 | No | 1,339 | 71 s |
| 8 | No | 0 | 57 s |

## Recalls served under a view that denied them

`DiskLossTest` once found 30 correct answers from a node whose view said `serves_recalls: false`. The view counted peers by
their periodic reports, but on a new connection a barrier reply can come first. The view now counts both.

## Runs before the maintenance steps

`taskset -c CPUS ./relaymem chaos --seed N --duration S --rate R`, four runs at a time, each on 8 of 32 virtual AMD EPYC
cores. Seeds 1009 to 1016 and 1103 ran on commit 51148a6, the others on af9b5c4, which differs only in when classes load.

| `--rate` | `--duration` | Seeds | Passed | Violations |
|---|---|---|---|---|
| 3000 | 160 | 1009, 1010, 1012, 1013, 1015, 1016, 1018, 1019, 1021, 1022, 1024 | 11 of 11 | None |
| 10000 | 160 | 1011, 1014, 1017, 1020, 1023 | 2 of 5 | 13 replies after 2.0 to 2.5 s, in seeds 1014, 1017 and 1020 |
| 0 | 30 | 1103, 1104 | 2 of 2 | None |

These 18 runs took 69 minutes in total, each completed its handoff, and they recorded 16.2 million requests. All promises
except the 2 s bound held in every run. The late replies came from nodes that had opened their ports less than 8 s earlier,
while the cores were saturated. The check exempts a restarted node until its start has completed, and some requests in that
interval are late too.

`./relaymem demo` passed on 8 of those cores. On 2 cores it passed the one run on an idle machine, and three of four
beside other work. The other missed only the 2 s bound, by 0.1 s.

## NO_LEADER from a node that accepted writes

`chaos --seed 3401 --duration 245` on 247b823 had 38 violations of P8; seeds 3400, 3402 and 3403 passed. A node resumed from a pause with
a backlog in a socket, refused its oldest requests with `NO_LEADER`, and then won the election. For 100 ms, admission control refused the
rest of that connection's requests with a copy of that error, recalls included. Nothing was applied wrongly.

The backlog now gets `OVERLOADED`, which says nothing about the view. `NO_QUORUM` would also have passed the check, but can be just as outdated.
`RequestOrderTest.refusesABacklogWithoutRepeatingAnEarlierCause` failed before the fix, and seed 3401 passed after it.

## A reply with another request's number

`ChaosCommandTest` failed once on 7e8274f with "reply 811 matches no pending command". Request 811, a namespace listing on a cold node, had
already been answered with `OVERLOADED`. The encoder writes an unordered reply's number before the engine runs. When the engine then threw,
an event loop cleared its buffer, but a recall worker did not. Its next reply, **to any client**, was nested inside the old number.

`BoundedRecall` now clears the buffer for both. `RequestOrderTest.recallThatFailsOnAWorkerLeavesNoBytesForTheNextReply` failed before the fix.
Over an hour of chaos on the same code had passed, because a scan must fail after it has reached a worker.
After the fix, seeds 3600 to 3603 passed with `--duration 220`: 32 minutes and 4.8 million requests together.

## The same leak after a failed allocation

That fix cleared the buffer on one failure path, and the wrong guess was that all paths were now known. A second model, reviewing cc91066,
lowered `MaxDirectMemorySize` to 160 MiB and let clients send `ECHO` without reading. Another client's `PING` then returned such an echo.
The allocation of the socket's buffer had thrown, Netty had closed that one connection, and the reply had stayed in the loop's buffer.
With the default limit, the same probe got no wrong reply.

| Option | Result |
|---|---|
| A `finally` at each of the four callers that encode a reply | Not built: the next caller could omit it again. |
| **Clear the buffer when a reply begins** (897bbf5) | The loop's buffer is private, and `beginReply` is the only way to get it. It costs three stores for each reply. |

Reading for the same kind found that a held reply left its queue before the allocation that could fail, so the next reply could have
taken its position. `RequestOrderTest.replyThatCannotBeBufferedDoesNotReachAnotherClient` and `ReplyQueueTest` failed before the fix. The
engine's reused scans already reset when they begin.
Seeds 3700 to 3704 had passed before this fix. After it, seeds 3800 to 3804 passed, and so did seed 3600 again.

## Late replies on ordered connections

[The entry on pipelines](pipelines.md) has both causes. The failed runs violated only the 2 s bound.

| Commit | Seeds | Cores for each, of 32 | Concurrent runs | Violations |
|---|---|---|---|---|
| a510b2d | 83445 | 8 | 3 | 35 in 390,710 requests |
| 9db65c8, the first fix | 83445 | 8, with 14% steal time | 4 | 4,227 in 681,043 |
| 9c41d4b, both fixes | 27511, 46429, 56323 | 10, with 9% steal time | 3 | 0 in 2,150,661 |

The rows differ in load, so they do not measure the fixes. Seed 83445 on 9c41d4b and seven runs of the earlier commits were stopped
before their checks.
