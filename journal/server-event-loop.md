# One event loop for the replica and its clients

All measurements here were taken on 8 vCPUs with a load average of 17 to 30 from builds and other clusters, on freshly
started JVMs. They show effects, not speeds.

## Problem

The CPU budget is 10 µs per request over five nodes, and waking a thread costs about as much as seven requests. So a
recall should cross no thread, and every system call should serve many requests.

## Options

| Option | Result |
|---|---|
| A replica thread apart from the I/O threads | Reasoned: two wake-ups per batch of recalls, and two per barrier round. Not built. |
| Netty's stock loop, with a task queued for the batch step | Reasoned: the replica's timer would be a scheduled task, cancelled in most iterations. Not built. |
| `ManualIoEventLoop` with our step after each iteration | Chosen. The step's return value is the next `epoll_wait` timeout. |

An iteration reads, submits, polls the replica, flushes the peers, executes recalls for 400 µs (50 µs while the replica
has more to apply), and flushes each client once. These two values are reasoned, not tuned. With `io_threads` above 1,
the same code passes one batch per iteration in each direction. Its speed has not been compared with one loop.

Replies are encoded into a per-thread array and then copied once into the connection's direct buffer. Reasoned: a reply
of ten memories makes several hundred small writes, each of which a `ByteBuf` would check, and the array lets a reply be
abandoned or held for ordering. Replies over 1 MiB are abandoned and encoded again by a worker.

## What sharing the thread costs

Every phase of an iteration needs a bound, or clients can cause an election. The first version bounded only recalls.

| Observation | Change | Afterwards |
|---|---|---|
| 150,000 requests/s offered to cold nodes caused five elections without a fault. | Parsing yields after 2 ms per phase. | Not repeated. Parsing as a cause is reasoned; applying was not bounded by time either. |
| A run with 10,000 connections that each sent one recall at once, and then closed, caused an election. | At most 256 epoll events per iteration. | No election in four runs; all 10,000 answered. |
| Beside 40 connections with 200 large lists each, a lone `MEM.GET` took 536 and 611 ms: the recall queue was FIFO. | Connections with up to 4 requests in flight have their own queue, served alternately. | The slowest took 41 and 13 ms (load average 19, against 27 before). |

An idle node of a five-node cluster in the Raft phase used 3.2 to 4.2% of a core in its first half minute, and 0.6 to
0.8% after five minutes, with 70 wake-ups of the loop per second.

## Growth of the descriptor table

Writes stalled for about 100 ms when 800 clients connected to the leader or left it, and a CPU profile showed nothing. In a
process with threads, Linux waits for an RCU grace period whenever it doubles the table of file descriptors. A loop of
`dup` calls measured 15 to 31 ms for each doubling. A node now grows the table once, at its start.
That was not the whole cause: one run on an idle machine afterwards still had a write gap of 60 ms when the clients left,
and a write p99 of 23 ms. Recall p99 was 3.2 ms.
