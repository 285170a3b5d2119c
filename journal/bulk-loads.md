# Bulk loads into nodes with one CPU

**Problem.** On [400 machines](fleet-in-three-zones.md), 36 generators loaded each cluster at once. All 12 of this build failed with `OUTCOME_UNKNOWN` or `OVERLOADED`, but only 4 of the 24 of 1da26b19.

**Reproduction.** Five new nodes in `shadow` shared one AMD EPYC vCPU, where they commit 2,000 to 7,000 writes a second. Four generators each ran
`relaymem bench --address A --workload steady --rate 100 --threads 8` with 8,000 namespaces of 6 memories. Each row is one run.

| Nodes | Generators | Finished | Observation |
|---|---|---|---|
| 11c360d9 | 11c360d9, 924bf8e3, and two of 1da26b19 | 0 of 4 | Two elections |
| d1dd50fd | The same | Only the two of 1da26b19 | Two elections. The fleet's result. |
| d1dd50fd | Four of 6cf2e321 | 3 of 4 | At index 86,364 the snapshot had 1.2 MB, or about 2,000 memories: **each write was logged 40 times** |
| 0493c26f | Two of 0493c26f, two of 1da26b19 | 4 of 4, in 57 to 58 s | 233,000 entries for 192,000 memories, and no election |
| 0493c26f | Four of 0493c26f | 4 of 4, in 54 s | 226,000 entries, and no election |

The times include the start of the generators, which shared one vCPU. With two vCPUs for the nodes and 12 threads, the generators of the first row all finished.

## Causes

| Where | Cause | Change |
|---|---|---|
| Client | The time after which a node is silent followed only the recalls' latency, so it stayed at 100 ms in a load. A silent leader that the followers still name looks cut off, so each write was forwarded, and then repeated through each further follower. 1da26b19 cannot forward. | A node that holds only writes is silent after three times their median latency (924bf8e3). An `OUTCOME_UNKNOWN` is a sample too (0493c26f). |
| Client | After each silence, the [window for a new leader](client-failover.md) began again at 32 writes. | Only another leader starts it (924bf8e3). |
| Node | Only applied writes reported their delay to the admission control. Behind a backlog that exceeds the timeout there are none. | A timeout reports its delay (d1dd50fd). |
| Node | A write that has timed out is no longer in flight, but still in the log. So 4,096 more were admitted every 1.4 s, and only 32 MiB of unapplied entries stopped that. | From a timeout until writes are served again, a shedding loop admits 256 (0493c26f). |
| Generator | A fixed window of 1,024 for each thread. In a fleet, all windows gather on the slowest cluster, and above ten seconds of its throughput no node can help. | The window starts at 64, grows to 1,024, and halves after a failure or a reply that took over 700 ms. A load fails after 30 s without any success (6cf2e321). |

**Wrong guess:** that the first client change and a small window would suffice. In the third row only 2,048 writes were in flight. But five copies of each exceeded the timeout, so no write succeeded, and the client never learned the latency.
The two changes of 0493c26f were not measured apart.

## Rejected (reasoned)

- **The leader appends nothing while a timed-out write is unapplied.** That is the exact bound, and also covers forwarded writes. It changes the consensus core, and the answers to retries of large writes.
- **A forwarded write is not repeated when its follower is silent.** After the loss of a zone, that follower may be gone too, and the write would wait 3 s instead of 100 ms. So a client's first window can still be logged five times.
