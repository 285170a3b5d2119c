# Which node does a redirect to another cluster name?

**Problem.** A node must answer `MOVED` and `CLUSTER SLOTS` for 79 clusters of which it is no member. `redis-cli -c` gives up
if the named node is dead, and clients that refresh the topology get the same dead master again, for as long as that machine
is down. So one dead node could make a healthy cluster unreachable.

| Option | Result |
|---|---|
| Always name node 1 | The failure above. Reasoned. |
| Name a random node | No traffic, but one in five redirects fails while a node is dead, and the topology changes at every refresh. Reasoned. It remains as the behaviour when no node answers. |
| Gossip, as in Redis Cluster | Constant traffic among 400 nodes, against a budget of 1% of a core, and an answer that is seconds old. Reasoned. |
| Query `/health` on demand | Needs an HTTP and TLS client in the node, and up to 395 handshakes for one `CLUSTER SLOTS`. Reasoned. |
| **One UDP datagram on demand** | No connections and no idle traffic; a paused node looks like a dead one. One datagram each way per cluster while its leader is unchanged. Costs one firewall rule. |

The reply is only a hint, because the named node decides by its own view. So it needs no authentication.

- The result is cached for only 20 ms. A longer time saves little, since a lookup is cheaper than the redirect that needs it,
  and each millisecond of it is a time in which a dead node can be named.
- A dead cluster would delay every `CLUSTER SLOTS` by the whole 200 ms, and with it the clients of healthy clusters. After one
  silent lookup, replies stop waiting for that cluster.
- A reply that waits for a lookup is not yet encoded, so it counts against no buffer limit, and at 80 clusters it has tens of
  kilobytes. Therefore only one topology reply waits on a connection; those pipelined behind it use what is known.

**Slots are in each node's configuration too.** With the fleet file as the only source, an edit and a restart would have made a
cluster answer "no memories" for namespaces that another cluster holds.

# How `fleet migrate` resumes

A progress file would be lost with the operator's machine and could disagree with the clusters, so there is none (reasoned).
Two consequences were not obvious at first:

- The first check must include the clusters that are already migrated. Otherwise, repeating the command after a failed canary
  would skip the canary and migrate everything else.
- "Healthy" cannot mean "all nodes up": among 400 machines, one is usually down. It means that the cluster tolerates one more
  failure, and a cluster gets 15 s to reach that state, because an election is not a reason to wake the operator.
