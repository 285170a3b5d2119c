# The write path

## Problem

`write-only` saturated at 210,000 writes/s on 9 of 32 cores. The target of 600,000 leaves the leader's replica thread 1.7 µs for each write.

## Method

`./relaymem bench --workload write-only --saturate --duration 10 --set warmup_seconds=8 --set saturation_concurrency=16384 --node-cpus 0 --io-threads 3`, on 12 of 32 AMD EPYC
vCPUs of a busy machine, unless a table says otherwise. Thread times are from `/proc`, and stacks from async-profiler. **One run each**, so differences of 5% mean nothing. Everything
takes about 1.6 times as long there as on an idle machine.

## Where the leader's thread spent a write

Commit d64ffcba, 112,000 writes/s. The thread was 76% busy, and otherwise mostly waited for a CPU.

| Step | µs | Cause |
|---|---|---|
| Sending to four peers | 1.3 | The kernel 0.9, copying and CRC 0.3 |
| Looking up the request id | 1.2 | Two locks and two cache misses |
| Submitting to the engine | 0.9 | |
| Accepting the write | 0.7 | Its first touch on this core, and three clock reads |
| Collecting the result | 0.7 | |
| The reports' two tables | 0.5 | A cache miss for each entry's header, twice; 0.55 on each follower too |
| Copying into the log | 0.3 | |
| Timers | 0.2 | Each pending write's deadline, in the client loop's object |

## Small steps

| Build | Writes/s | Leader's thread, µs a write | A follower's |
|---|---|---|---|
| Before | 112,000 | 6.8 | 2.9 |
| A dense ring of keys for the reports, a cached chunk, one clock read for each batch, a copied deadline; and the checksums | 122,000 | 5.75 | 2.3 |
| That, flushing before applying | 118,000 | 5.77 | 2.4 |
| That, with full batches not waiting for a commit | 115,000 | 5.76 | 2.6 |

The first run had the profiler attached and the others did not; with it, the last build took 6.6 µs. So **none of these steps is shown to gain throughput.** The reports' 0.5 µs
are gone from the profile.

**Wrong guess: that the stages waited for each other.** With 16,384 writes in flight on 12 cores, one thread is full, and overlap cannot help it. Both changes stay for latency, which was
not measured: a follower's fsync no longer waits for up to 1 ms of applying.

## A TTL holds back only its namespace

A write that awaited a confirmed time blocked all later ones, and one unanswered TTL made every write await the time. Both now hold for the namespace only. The waiting writes have their own queue, so
that no batch scans them again. A write to a slot with an expiring memory still needs its round trip: a suspended leader cannot bound its own lag, and a timestamp cannot be corrected once it is in the log.

`SubmissionOrder` had required one order across namespaces, which no document promises. It now exempts the writes that may have waited. Within a namespace it is unchanged.

Found on the way: a forwarded write was never marked as answered, so after forwarding one TTL, a node that became leader made every write await the time until the next TTL write.

## Checksums

[The protocol](../docs/internals/protocol.md#damage-in-memory) has the rules. Verifying at the leader took 0.07 µs a write in the profile.

| Option | Verdict |
|---|---|
| One checksum for each group of writes | A group would have to stay whole through truncation, retransmission and the WAL's batches. Not built. |
| A checksum inside the command | It misses the header, whose timestamp and key change results too, and needs a new command version. Not built. |
| The sender verifies everything that it sends | Four more passes on the leader's thread. Not built. |
| A new reply, "damaged" | Not needed: the receiver answers as if its log ended there, and a sender verifies only what it sends again. **Built.** |

Two mutants first survived. The leader's check before a retransmission hid the follower's, and the follower's refusal stopped the leader before its WAL had the damaged command.

At cluster version 1, entries have no checksum and can still spread.

## No group buffer

The plan had each loop parse writes into one off-heap group. It was not built, because the first profile showed little that it would remove: the copy into the log, and part of accepting a
write, together under 1 µs of 5.8. Deferral, forwarding, refusal and deadlines all act on single writes, so a group would be split whenever one of them applies.

## A thread that sends

Once the engine skipped most lookups of request ids, sending was the largest part that was left. Above 100 MB/s of appends, the replica's thread now copies each batch once for all
followers, and `EntrySender` frames and sends it.

32 idle AMD EPYC vCPUs, five for each node, 12 s after a warm-up of 10 s, one run each:

| Build | Writes/s | Leader's thread: µs a write, busy | A follower's, µs | Nodes' CPU a write, µs |
|---|---|---|---|---|
| Without the sender | 251,000 | 3.25, 82% | 1.65 | 39.8 |
| **With it** | **285,000** | 2.28, 65% | 1.44 | 38.7 |
| With it, and the data on tmpfs | 307,000 | 2.09, 64% | | 35.5 |
| With it, and a window of 6 MB instead of 2 MiB | 300,000 | | | 36.1 |

A later commit, with other changes to the engine and the loops, reached 302,000 at 2.02 µs on the leader's thread.

So neither the disk (1.2 GB/s, for all five nodes) nor the window is the limit. The window stays, because heartbeats wait behind it on a slow link and one run does not show 5%.

| Option | Verdict |
|---|---|
| All peer connections on a second thread | Two more wake-ups for every barrier message, at any load. Not built. |
| A helper thread that writes to the replica's socket | It bypasses Netty's buffers and TLS, where sending costs most. Not built. |
| Share the log's buffer with the sockets by reference count | It saves the 0.3 µs of copying and leaves the kernel's 0.9, and truncation would have to wait for the sockets. Not built. |
| Further connections, dialed by the leader, used only while it is busy | **Built.** A switch can reorder two appends, which costs one retransmission. The mode lasts at least 2 s. |

## What stands in the way of 600,000

- **No thread is full at 285,000**, with 16,384 writes in flight at a median of 50 ms. Where they wait was not traced. On 12 cores, the leader's young collections took a fifth of
  its wall time: each write has about 30 objects, and those of all writes in flight survive.
- **Applying** takes 3.7 µs a write on each node, on two threads, which allows 540,000 at most.
- **The leader's thread** allows 440,000. Of its 2.5 µs on 12 cores, handing a result to the client's loop takes 0.5, the submission 0.5, accepting 0.4, and the copy with its checksum 0.3. Most of that
  is the first touch of an object that another core wrote. That is where a group would now pay: one array of results and one of commands for each batch, instead of objects.
- **600,000 writes/s are 1.7 GB/s of WAL** for five nodes, which is more than this one disk takes.

## A second attempt

Three nodes on 12 of 32 AMD EPYC vCPUs of a busy machine, the leader alone on five, with 4,096 writes in flight. The variants [alternated within a run](applying-beside-recalls.md#method), and two runs of one variant differed by 15%.

| Run | Variant | Writes/s | From submission to the engine until applied: p50, p99, ms |
|---|---|---|---|
| 1 | Two apply threads | 372,000 | 4.3, 26 |
| | Three; four | 366,000; 351,000 | 2.7, 13; 2.2, 9.7 |
| | Four, batches of 128, and 128 entries for each poll | 375,000 | 2.2, 16 |
| 2 | Unchanged | 312,000 | 4.3, 43 |
| | The replica's thread loads a batch's commands ahead | 327,000 | 5.4, 51 |
| | That, and the committed entries' headers | 334,000 | 4.3, 32 |
| | That, with three apply threads and batches of 128 | 318,000 | 3.4, 19 |

**None was kept.** More apply threads halve that stage, and the writes then wait for the replica's thread instead: it is 70 to 80% busy at 2.1 µs a write, and sleeps fewer than 500 times a second. That allows 470,000 writes/s at most.

One cause was found and removed (bf2e0d79). To return a result, that thread followed the request's session to its scheduler, and the client loop writes both objects for every request. That was 0.46 of 3.0 µs in the profile; its gain was not timed by itself.

The leader needs 9.5 µs for a write: 3 in the client loops, 2.1 on the replica's thread, 3.2 to apply, and the rest to send, store and collect garbage. So 570,000 writes/s would take 5.4 of its five cores, and a group buffer alone would not reach that.
