# Failing and slow snapshot downloads

## A failing download starved its source

Seed 161253 failed the liveness check on 7e88134. A follower with a full disk requested a whole window, failed at the first
chunk, and started again at the next heartbeat: 3,686 requests in 6 s. The store has one queue, and a snapshot submits one block
at a time, so each block waited behind a window of reads. The leader's snapshot took 4.9 s instead of 0.15 s, its log was full
meanwhile, and writes got `OVERLOADED`.

Reading the code showed a second effect. Each request renews the reader's lease on the latest snapshot, so that follower also
postponed the source's backups, compactions and regular snapshots for ever.

| Option | Verdict |
|---|---|
| Start with a window of one chunk | Does not help a disk that fills at the thousandth chunk. Not built. |
| Serve no read during a snapshot | A download that is nearly complete would start again. Not built. |
| **One read at a time while the source writes or loads** | Chosen. It bounds the delay whatever the peers do. In the scenario, a snapshot of 4 ms took 158 ms before, and now less than 16 ms. |
| **No download for 1.8 s after one could not be stored** | Also chosen. The lease lasts 0.9 s, so it ends in that pause. |

The seed passes now, but its schedule has changed, so only `SlowDownloadTest` and its mutations show that the fix works.

## A slow download restarted for ever

At 1 MiB/s, a chunk of 256 KiB takes 250 ms, and a request was repeated after 120 ms. Duplicates filled the link, no new chunk
arrived for 1.8 s, and the download failed with "the source is silent", behind a queue of further duplicates.

| Option | Verdict |
|---|---|
| Adapt the timeout to the measured gaps | Losses inflate it, and above 0.9 s the source's lease ends between two requests. Not built. |
| Repeat requests only after a disconnection | The transport also drops a message when its queue is full. Not built. |
| **Send a loss probe at the timeout** | Chosen. It requests an offset beyond the stream, so it needs no new message. Its empty reply follows all earlier chunks, and thus proves which are lost. It also renews the lease. |

Two more timeouts assumed a link speed. A chunk that takes over 1.8 s looked like silence, so the source's repeated offers now
count as contact. A frame that took over 1.5 s made the transport replace its connection, so any received byte now counts.

A legacy fetch still repeats its request after one heartbeat interval. It was not tested on a slow link.
