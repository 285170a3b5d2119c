# Order, backpressure and admission

## Problem

Pipelined commands on a namespace must take effect in order, every request needs an answer in 2 s, and no client may
exhaust a node. A retry storm must be refused cheaply, but the burst after an election must not be. The thresholds below
are reasoned; the admission rule was tested on a simulated clock and has not been tuned on the `storm` workload.

## Admission

| Option | Verdict (reasoned) |
|---|---|
| A fixed limit on requests in flight | A 500 ms election at 280,000 requests/s holds up to 140,000 requests. A limit that admits them allows seconds of delay on a slower machine. |
| Refuse while the oldest queued request is too old | The signal lags: at five times the capacity, 100 ms of admitting queues 400 ms of work, and the queue oscillates. It also fires after each election. |
| Start when every request of 500 ms was delayed over 100 ms, then limit the requests in flight to 50 ms of measured throughput | Chosen. A draining burst ends the interval, and a length limit has no lag. |

The limit is at least 4,096, two full connections, so that a bulk load is slowed by TCP instead of being refused. Above
it, a request is still admitted if both its connection and its namespace are under their fair share. RESP decides after
reading only the namespace; HTTP parses the whole body first.

## Order

Each connection links the unfinished requests of a namespace, and starts the first run of writes or of recalls. Recalls
of one run share a barrier but execute in order: otherwise a `MININDEX` recall could return an older state than the
linearizable recall before it.

**What failed.** The first version read 2,048 requests ahead whatever their dependencies. In the first checked demo,
about 1,500 commands spent their deadline behind earlier commands and got `NO_QUORUM` from a healthy leader. Now a
request with under 350 ms left is refused as `OVERLOADED` before the replica sees it.

The second version (commit ddab587) also stopped reading a connection at 32 blocked runs, so that a deep pipeline was
slowed instead of refused. That only moved the wait into the socket: in one chaos run, the client saw 229 ordered replies
after 2.0 to 2.7 s. It was removed. The same run saw expiry replies after up to 1.97 s, so the deadline went from 1.8 to
1.65 s. Beyond 2,048 open requests the wait in the socket remains; if requests then time out, the backlog is refused at once.

**A bug that a socket test found.** A client sent a deep pipeline and half-closed. Resuming reads after the end of input
made `epoll_ctl` fail, and the remaining replies were lost. Reads are no longer resumed after the end of input.
A deeper version of the test found a second one: replies that resumed input produced were not flushed before the close.

## Unread replies

A limit of 1 MiB per connection would deadlock redis-py, which sends a whole pipeline before it reads (reasoned). With
32 MiB, a redis-py 8.1 pipeline of 30,000 writes and 30,000 recalls finished without an error in five of five runs.

A node-wide budget of 256 MiB bounds the sum. 40 clients that requested over 250 GB of replies and read nothing held 128
to 316 MB in four runs; in the last, one connection was evicted. The buffers returned to 0 when the clients closed.
