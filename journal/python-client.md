# The Python client

**Problem.** Python programs need the Java client's guarantees: one request id across retries, a truthful
`OUTCOME_UNKNOWN`, recalls on followers, and retries that cannot multiply the load.

| Basis | Result |
|---|---|
| HTTP | Reasoned: costs the nodes more CPU per request, and a follower forwards each write. |
| `redis.RedisCluster` | Reasoned: its retries hide whether an earlier attempt was sent. Measured: with one fixed socket timeout it needed 2.5 to 2.6 s to leave a paused leader. |
| redis-py's connection pools under our own routing | Chosen. 0.3 to 0.4 s in the same two runs. |

[Asyncio and pipelines](python-asyncio.md) later replaced the timeout and the formatting of vectors below.

A blocking call owns its connection, so a slow attempt is abandoned instead of hedged. A fixed short timeout would never
let a long scan finish, so it doubles from 0.3 s to 2.4 s. Abandoned attempts use the retry budget, because the node may
still execute them.

**Wrong guess:** that redis-py 5.3 would work. Its plain connections do not map `MOVED` and `CLUSTERDOWN` to their
exception types, and the retry tests failed. 6.4 and 7.4 pass; 6.0 to 6.3 were not tried.

**Cost.** A batch takes about 50 µs of client CPU per memory at both 100 and 1,000 memories, against 240 µs for a single
write. Batches are JSON, so each vector is formatted as 64 decimal numbers (not profiled). Large answers take less than
half the CPU with hiredis on Python 3.14; it stays optional because it is a native extension.
