# Stock Redis clients

**Problem.** The server's handshake and topology replies were written from the clients' source code. Only redis-cli had
been run against them.

All five clients connected, followed the handoff and survived a killed leader with no change to the server. What differs
is how long they take. The table shows the slowest command of single runs on 8 vCPUs under unrelated load (load average
8 to 16), with a 2.5 s timeout. It shows behaviour, not speed. The cluster's own failover takes about 0.1 s.

| Client | Killed leader (TLS) | Paused leader, after another node was killed (plain; TLS) | Errors reach the application |
|---|---|---|---|
| redis-cli | 0.2 s | 2.6 s; 2.6 s, under `timeout` | yes |
| redis-py | 0.1 s | 2.5 s; 2.6 s | no |
| ioredis | 0.2 s | 2.6 s; 2.7 s | no |
| Jedis | 0.7 s | 7.6 s; 25 s | once, in the 25 s run |
| Lettuce | 2.6 s | 5.1 s; 5.2 s | yes |
| Our Python client | under 0.1 s | 0.3 s; 0.4 s | no |

Stack samples of three later pauses show three attempts of 2.5 s on the paused node. With a follower as the start node, the command then
succeeded (7.8 s). With the paused leader, Jedis spent two more timeouts on the topology and gave up (12.6 and 12.9 s, twice of two), and the
next command succeeded. The 25 s equal two such deadlines, but did not recur. A paused node cannot influence that. The delay is a multiple of Jedis's own timeout, so
`JedisFailoverTest` is expected to fail until Jedis changes. It took 8.1 s for a write, against a limit of two timeouts.

## Lettuce

It keeps commands queued on the dead leader's connection until they time out.

| Option | Result |
|---|---|
| Periodic refresh, 2.5 s timeout | Chosen. One timeout per command in flight. |
| `DisconnectedBehavior.REJECT_COMMANDS` | 0.8 s after a kill, but commands were also rejected in a healthy cluster, at the start and at the handoff, when Lettuce opened a connection. |
| The server flags unreachable nodes as `fail`, so that Lettuce can drop them | Not built. Topology replies read only the cluster view, which holds no reachability. |

## ioredis

It has no key for a custom command, so it picks a random master. That is right in one cluster and costs a redirect for
most commands in a fleet. Overriding `Command.getKeys` fixes it. The fleet test counts the nodes' redirects, because a
client that does not route still returns correct answers.
