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
- **Cause.** The cluster tool read the field `comparison`, and the server sends `result`.
- **Fix.** The tool reads `result`. Every checked run requires five equal digests through that code.

## 5. A new cluster on an oversubscribed machine answers late in its first seconds

With all fixes above, `chaos --seed 1 --duration 20 --rate 1000` at a load average of about 40 still had 199 replies
after 2 to 3 s. All were sent in the first 4 s of load, to all nodes and over all protocols; none was late during the later
faults. The suspected cause is class loading and compilation in six JVMs that each get a fraction of a core. The check's
bound and the workload were left unchanged.
