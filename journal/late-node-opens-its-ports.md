# A node opens its client ports while it is still behind (open)

Found by a model that reviewed the promises. A node that [has not caught up](plain-clients.md#a-returning-node) 10 s after its start listens anyway, and
refuses recalls with a retryable error. No answer is wrong.

| Option, none built | Why not |
|---|---|
| Keep both ports closed | The HTTP port also serves status and `/health/live`, so a liveness probe would kill a node in each long recovery. |
| Open only the HTTP port after 10 s | It would pass the test, but HTTP clients would still be refused. `/health` can return 200 from a lag of 16,384 entries, and the wait ends at 2,048. In between, a rolling restart would go on although the node has no RESP port and cannot campaign. |
| The same, but open the RESP port with the first 200 of `/health` | HTTP clients would still be refused. The commands that start a node, and the recorder of `chaos`, take an answer to status as proof that both ports are open. |
| A separate port for operators | A new setting, which every existing deployment lacks. |

`SlowCatchUpTest` is expected to fail. In its scenario, `/health` returns 503, so a client with health checks avoids the node.
