# 10,000 TLS clients reconnect at once

## The problem

On 9 Xeon cores, 1da26b19 served 2,600 of 10,000 clients in 15 s, and collection pauses deposed the leader. The target was all within 10 s, no election,
and connected users within 5 and 15 ms.

Method: three nodes with `--tls --tokens --io-threads 3`, and a Netty client that opens 10,000 connections to the leader. Each authenticates and gets one memory, and
retries 100 ms after its timeout. A Java client sends 10,000 requests/s meanwhile. All shared 12 of 32 AMD EPYC vCPUs, on a busy machine. Each row is one run: a storm with a timeout of 3 s, then one with 1 s.

| Code, cumulative | All served: 3 s; 1 s | Longest pause, ms | Elections | Others' write p99, ms | Steal, cores |
|---|---|---|---|---|---|
| Before (2b56279e) | 3.2 s; **1,676 in 16 s** | 173; 526 | 1; 1 | 94; 676 | 0.1 |
| Newest handshake first, abandoned ones dropped, no finalizers | 3.5 s; 4.3 s | 255; 269 | 1; 0 | 200; 212 | 0.0 |
| Early collections, and a tenuring threshold of 1 | 4.7 s; 5.3 s | 66; 216 | 0; 0 | 55; 176 | 1.5 |
| Also early collections while handshakes are worked off | 4.7 s; 6.3 s | 268; 244 | 1; 1 | 103; 354 | 1.1 |
| No full collection during the burst | 4.4 s; 4.5 s | 35; 40 | 0; 0 | 35; 28 | 0.1 |

This machine does 3,300 handshakes/s, so only the shorter timeout showed the collapse.

## Order

A FIFO queue that is longer than the timeout serves each client just as it gives up. Dropping closed connections alone would not help: the
first live one has almost no time left. LIFO makes every handshake count, and its starvation is harmless, because the starved client retries and is then the newest.
The queue keeps only one deferred task, or the second step of a handshake would wait behind 10,000 first steps.

Leaving the backlog in the kernel, by accepting slowly, was not built. That queue is FIFO, and clients whose SYN is dropped return in synchronized waves, seconds apart.

An abandoned handshake is dropped only in a backlog of 16. `SecuredClusterTest` requires an answer to a hello whose input has ended, and caught the first version.

## Pauses

A TLS connection has 116 objects and 4.8 KB of heap, and no class has more than 7% of that, so there was nothing to trim. Serial GC took 17 µs to copy one, so a
burst that fits into one eden costs 170 ms, and then again in the survivor space. A busy cluster elects after about 150 ms.

- **Finalizers were a wrong guess.** Netty's reference-counted engines have none, and the pauses did not fall. They stay, because they free a closed connection in one collection, not two.
- **Collect early.** The JVM has no call for a young collection, so a thread allocates until one happens, after every 256 new connections. That turns one pause into 40 to 90 of
  about 8 ms, and makes the storm about a second longer. It needs `MaxTenuringThreshold=1`, or each pause would copy the earlier connections again. That was reasoned, not run.
- **The threshold costs the main job nothing that we could see.** Five nodes at 400,000 requests/s had the same number of young collections and one full one with thresholds of 1 and 15. The
  leader's pauses totalled 498 and 548 ms.
- **Handshakes allocate too**, while the number of connections stays the same. Those were the pauses of 66 ms.
- **Early collections promote abandoned attempts.** The old generation then crossed the limit at which the node asks for a full collection: 268 ms, and an election. That limit now rises by 20 KiB for each connection.

Another collector was not tried. It is the real fix for the rest, and its cost on the main job would have to be measured.

## Connected users

They were outside the limits for the whole storm. The same method, one run each; p99 of the other clients' recalls and writes in ms:

| Change, cumulative | Loops | Timeout of 3 s: all served; p99; median pause | Of 1 s |
|---|---|---|---|
| The last row above | 3 | 4.4 s; 8.1, 35; 7.5 ms | 4.5 s; 4.9, 28; 10 ms |
| A filler that is not cleared, and a collection every 64 connections | 3 | 5.2 s; 6.7, 27; 3.2 ms | 6.9 s; 6.1, 36; 3.5 ms |
| Every 24 (not kept) | 3 | 6.0 s; 7.4, 24; 2.8 ms | 7.0 s; 5.1, 23; 3.3 ms |
| Every 64, with the loops that a machine of 4 cores chooses | 4 | 3.5 s; 7.4, 29; 3.3 ms | 3.2 s; 5.9, 21; 4.1 ms |
| No handshakes on the first client loop | 4 | 4.5 s; 6.8, 15; 3.4 ms | 5.0 s; 3.9, 22; 4.0 ms |

- **The pauses were the wrong suspect for writes.** A third of their length changed little. A write passes its connection's loop twice, and that loop was doing handshakes. Active connections are packed on the first loops anyway, so new TLS connections now skip the first client loop.
- Clearing the filler took 20 ms for each collection, and limited their rate. `allocateUninitializedArray` skips that only in C2's code, so the first collection calls it 200,000 times.
- A pause has a floor of about 2.5 ms. The committed code collects every 64 handshakes and every 128 new connections, because a count that only oscillates by 100 must cause no collection.

## A full collection

With 10,000 connections it takes 250 ms, and a busy leader's followers wait for 120 ms. Storms cause one, and so does a steady turnover of long-lived connections.

| Option | Verdict |
|---|---|
| Resign first | Stock clients follow the leader, which is another storm. |
| Collect when the connections have just closed | It does nothing for a steady turnover. |
| A longer timeout whenever the leader has many connections | Every real failure would cost 900 ms instead of 120. |
| Announce the pause | Chosen. A hint in the leader's messages makes the followers use their longest timeout, from 120 ms before the collection until its end. |

## Seven storms on an idle machine

Each node had four of 32 vCPUs. The timeouts alternated.

| Timeout | All served, s | Recall p99, ms | Write p99, ms | Longest pause, ms |
|---|---|---|---|---|
| 3 s | 5.4, 3.6, 3.7, 3.4 | 4.5, 3.4, 3.5, 3.4 | 11.1, 15.9, 10.8, 8.1 | 21, 30, 30, 27 |
| 1 s | 4.8, 4.9, 4.6 | 3.5, 3.8, 3.2 | 21, 63, 63 | 38, and full collections of 112 and 115 |

Those full collections were shorter than the election timeout, so only the simulator shows that the announcement prevents an election.

## What stands in the way

- Writes miss their limit if the clients give up after 1 s, and so open 30,000 connections in waves. Collections then take a fifth of the time.
- The garbage of each storm stays in the old generation. A later full collection with 10,000 open connections takes about 250 ms.
