# Client routing, retries and hedging

**Problem.** Recall p99 must stay under 5 ms through a killed leader and its restart, and retries must not multiply the
load. The load generator needs the same behaviour at a few microseconds of CPU per request.

The runs below used 8 vCPUs of which unrelated builds took 23 to 65%. They show behaviour, not speed.

## One core under two interfaces (reasoned)

A future per request costs a cross-thread hand-over and a copy of the answer, and a separate client in the generator
would measure code that no user runs. So `ClientCore` is confined to one event loop and uses callbacks, and
`RelaymemClient` wraps it. HTTP is a second `Protocol` under the same core. Netty's Redis codec was rejected because it
allocates an object per value, and an answer of ten memories has about 90 values.

## Choosing a node for a recall

| Option | Result |
|---|---|
| Round robin | Reasoned: a paused node delays a fifth of the recalls until it is detected. |
| Moving average of latency | Reasoned: a paused node gives no samples, and an avoided node needs probes to be chosen again. |
| Fewest unanswered recalls | Built first. It needs no samples: a paused node stops receiving recalls once it holds as many as the others. |
| The same, plus recent refusals | Chosen. |

**Wrong guess:** that `OVERLOADED` needed only backoff. At 40,000 requests/s, the 4 s after a paused follower resumed had
11,254 failed recalls, all `OVERLOADED`, and the pause itself had none. The explanation, from the code: a node that refuses
at once has the fewest unanswered recalls, attracts more, and drains the retry budget. A refusal now counts as an
unanswered recall with a half-life of 50 ms. Excluding the node outright was rejected, because one hot namespace would
move all traffic from node to node. A test with scripted nodes covers the change; the cluster run was not repeated.

**Wrong guess:** that the count of recent refusals works at every request rate. On a machine with a load average of 58, the
scripted test sent 1,000 sequential recalls in 12.6 s, and 482 reached the refusing node: its full share. The count must exceed
the affinity bonus of 8, but a real node asks for a backoff of 50 to 100 ms, which is one or two half-lives, so a sequential
client never got there. Now 8 consecutive `OVERLOADED` refusals of recalls add 16 to a node's cost for one second, and one served
recall removes that. A longer half-life was rejected (reasoned): after a burst of thousands of refusals, it would exclude a
recovered node for seconds. The effect on a real cluster was not measured.

A returning node runs interpreted code, so its share grows as the cube of the time over 15 s (reasoned; not tuned).

## Writes without a leader (reasoned)

Followers redirect to a paused leader until they detect its silence. Retrying each write by itself would cause several
redirects per write, and leave each in a different backoff when the new leader appears. Instead writes wait in one queue
and one is sent as a probe every 5 ms. This costs one more round trip after the election.

Measured at 40,000 requests/s: no request failed while the leader was paused, the leader was killed, or a follower was
paused or wiped.

## Budgets and final errors (reasoned)

Retries after a closed connection or a redirect do not use the budget, because their number is bounded by the requests in
flight and a leader failure must cause no errors. A write with any unanswered attempt ends as `OUTCOME_UNKNOWN`, unless a
later attempt returns a result that the cluster stores under the request id. `MEMORY_FULL` on a second attempt does not
qualify: the first may still commit after a forget has made room.

## Namespace affinity

The first profile of the nodes was dominated by cache misses: 15% of their CPU was in prefetch loops alone. With
least-loaded routing, all five nodes keep their own copy of every hot namespace in the CPU caches. Each namespace now
prefers one node, and spills to another when that has a third fewer unanswered recalls. The gain is reasoned: the runs
before the change shared the machine with other work, so it was not measured by itself.

## Overload and returning nodes

In `storm` at 200,000 requests/s, nodes refused 4.4 million requests. Sending them kept the generator so busy that it was
still behind its schedule 10 s after the burst, and goodput fell to 134,000 in one second. The client now halves its
requests in flight on a node that refuses. In the next run, at 240,000, no request failed with `OVERLOADED`, goodput was
287,000 to 374,000, and p99 was normal after 1.2 s. That run also had pinned threads. Clients without such a limit still
depend on the nodes' refusals.

A fixed slow start of 15 s was too long for a node that is soon warm, and too short for one that is not. It is now 10 s,
and prolonged by overdue recalls. A resumed node got its full share while it was still behind (p99 25 ms in that second),
so it now has one of 2 s. Neither was measured separately.

## Weighting by throughput

Counters in the event loops showed that after a failure, recalls waited 1.6 ms on the new leader and 0.3 ms elsewhere. Equal counts
of unanswered recalls give a slower node a higher latency. Counts are now weighted by each node's recent throughput. With a kill and
a restart at 270,000 requests/s, recall p50 was 1.8 and 1.5 ms with the weights, and 2.4 and 2.2 ms without; the latter runs had
0.3 to 0.7% more steal time.

Overloaded runs also failed up to 50,000 requests with `RECOVERING`: when the healthy nodes were at their limits, only the loading
node had capacity. Such recalls now wait. The first version waited whenever the best node was unhealthy, which could block the queue.
