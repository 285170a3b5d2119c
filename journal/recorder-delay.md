# The recorder counted its own disk as a late reply

CI found it. `PowerLossCommandTest` failed on 7735bf48 with 761 late replies; the five shown took 2.1 to 2.5 s and were `OVERLOADED` or `NO_QUORUM`.
That run had 25,630 requests instead of about 8,000, and 7,172 writes that were only refused. Its files were not kept, so the cause is inferred from reproductions.

## Cause

The first guess was a lack of CPU, because two test classes run at once. On two cores, this commit and c1a6d1b both had late replies, but
few refusals. `ss` showed the replies waiting in the *recorder's* sockets in most samples.

A preloaded library that delays fsync by 100 to 450 ms gave the record of CI: `OVERLOADED` on the leader's ordered connection, `NO_QUORUM` for its recalls, and
thousands of refusals. But with the history on a fast disk, no reply took over 1.5 s, even at 800 ms. In the test, the history shares the nodes' disk, and:

- an attempt started before its intent was written, and before the intents of its whole batch;
- a connection's reader wrote each attempt, and ran its callback, before it read and timed the next reply.

[answer-bound.md](answer-bound.md) had listed this as a remaining risk. It may also explain the failure on b23575c.

## Fix

An attempt starts after the intents are written. The reader only reads and times the replies; another thread records them. Each recorded interval
still contains the real one and is shorter than before, so the checks of real-time order are stricter. The bound, the workload, the seeds and the checks are unchanged.

Closing a connection with unread replies could also record the remaining calls as malformed. That showed once on two cores, and is fixed without a test of its own.

Method: `power-loss load --rate 1000 --shadow --timeout 22` with the cluster and the history on one ext4 loop device, `fsfreeze`, then `verify`. One run each, beside other load.

| Freezes | Late replies on 7735bf48 | With the fix |
|---|---|---|
| 0.8, 1.2, 1.2, 2.2 and 7 s | 234 of 27,983 | 0 of 27,545 |
| 22 of 0.7 s, 0.1 s apart | 4,761 of 23,871 | 0 of 20,676 |

Two of the three tests in `RespChannelTest` fail without the fix; the third checks that a slow reply keeps its duration.

Cost: one more thread for each RESP connection of the recorder. Nodes are unchanged.
