# An independent check of slot moves and membership changes

A model that wrote none of the code tested 35314ec3 on real processes, and read the rules of both features. Under faults, no reply was wrong.
Five defects lay in the commands around the protocol, and one of them lost data.

## Promises

They are from [slot moves](../docs/internals/slot-moves.md), [growing](../docs/guides/grow-and-upgrade.md) and [membership](../docs/internals/protocol.md#membership).

| Promise | Check | Result |
|---|---|---|
| No acknowledged write is lost, no recall is stale, no forgotten memory returns | After each write, a recall through a random node must equal the model, with versions | Held; but see defect 3 |
| A retry is applied once, in any cluster | A repeated old request must return its first result, and change nothing | Held |
| One owner for each slot | Recalls start at a node of any cluster. At the end, the clusters' slots must cover 0 to 16,383 once. | Held |
| Indexes and epochs increase; `if_version`, `min_index` and cursors stay valid | Compared for each namespace | Held |
| `expires_at_ms` stays, and no expired memory returns | TTLs of 0.3 to 30 s; at most 0.3 s early and 1 s late | Held |
| Quotas apply on new clusters and nodes | A write above the limit must get `QUOTA_EXCEEDED` | Held |
| Digests are equal | A digest check of each remaining cluster at the end | Held on 30 nodes |
| Listings and exports cover each slot once | 6,990 unchanging memories in 2,500 namespaces, during run D | Held in 64 exports and 64 listings |
| A fleet backup has one owner for each slot, and restores | 22 backups during run D succeeded. One was restored, and had all 6,990. | Defect 2 |
| Commands are safe to kill and run again | SIGKILL after 1.5 to 6 s, 47 times | Held; but see defects 1 and 5 |

## Method

A Python client recorded each HTTP request and reply, except redirects. Each of its 12 or 24 threads owned six namespaces and sent one request at a time, so every reply had one expected value.
It repeated a request under the same id until the result was definite; 30% of the ids were not UUIDv7. Recalls were lists, with tags, pages or `min_index`, and keyword searches.
The scripts are not in the repository.

A second process injected one fault at a time, 1 to 4 s after the previous one ended, mostly at a leader: SIGKILL, a pause of 0.3 to 3 s, a leader transfer, or a restart
from an earlier copy of the data directory. The witness stayed, so each old disk was detectable. Clusters started with three nodes. Three or four runs shared 20 of 32 AMD EPYC vCPUs with other work,
at a load average of up to 160, so no timing is reported.

| Run | Changes | Writes | Recalls | Retries (in another cluster) | Kills, pauses, old disks, transfers |
|---|---|---|---|---|---|
| A | 2 to 4 clusters, an abort, a move back, an added node, down to 1, up to 2 | 37,978 | 53,333 | 11,140 (2,185) | 4, 25, 6, 7 |
| B | 2 to 4 to 1 clusters, an abort, a move back; `--snapshot-trigger 1m` | 32,834 | 46,316 | 9,971 (1,317) | 7, 28, 6, 4 |
| C | 3 to 5 nodes, all five moved, then between 3 and 5: 12 additions, 10 removals | 88,962 | 125,695 | 27,244 | 10, 36, 8, 11 |
| D | 2 clusters: 1,411 accepted moves of random ranges, 360 abort requests, 30 moved nodes | 157,431 | 221,974 | 47,958 (4,911) | 12, 87, 23, 20 |
| E | 3 clusters: 613 moves, 137 abort requests, 13 moved nodes; `--snapshot-trigger 1m` | 35,801 | 50,080 | 10,447 (1,371) | 16, 27, 4, 7 |

The ranges in D and E became small as the slots fragmented. The client saw a namespace change its cluster only 1,267 times in all runs, which is the better measure of their strength.

`relaymem bench --workload steady` added load through the Java client, with probes: 1,000 requests/s in B, and 300 in the first four minutes of C.
It found 0 wrong of 361,259 and of 108,722 answers, and no request failed.

One more run was discarded. Its `quota set` failed for lack of CPU, and the client reported each oversized write and the recalls that returned it. That is the only evidence that the checker can fail.

## Defects

Reading found 1, 2, 3 and 5, and a script then reproduced each. The random runs found none of them: they need a lost cluster, or two commands at once.

| | Reproduction | Effect | State |
|---|---|---|---|
| 1a | `fleet backup`; `move-slots` to c2; kill all of c2 when c1 logs `sealing`; `fleet abort-moves --skip c2` | The first step of the documented restore never returns, because it waits for the sealed source. | [Fixed](lost-clusters.md); tested by `LostClusterCommandTest` |
| 1b | Then restore c2, and run `abort-moves` or `move-slots` | Both hang. The restored target does not know the source's key, so the slots and c1's listings stay unavailable. | Fixed in 7d45f8f4; tested by `LostClusterCommandTest` |
| 2 | Pause c2 when c1 logs `fencing`; back up c1; resume c2 and back it up; `fleet up --restore` | The backup passes its check, and the restore hangs: the new secret gives another key. | Fixed in 7d45f8f4, and retested |
| 3 | Run `remove-cluster c2`. Once `cluster-changes.json` has `removing` and the fleet file is next rewritten, post a move to c2. | The command exits with 0, and c1 stays sealed for ever. With a pause of 2 s before it stops c2, the move completes, and **102 of 200 memories are lost**. | Fixed in 7e069e5a, and retested |
| 4 | Remove a cluster under `bench --dir` | The benchmark fails, because it cannot read that cluster's `cluster.json`. `--address` works. | Fixed: it omits removed clusters |
| 5 | As 3, on 7e069e5a, but kill the command after it has dropped c2 from the fleet file, and run it again | It keeps c2, but does not list it again. c2 has the data, and c1 answers `REPLICA_BEHIND` for its slots. | Fixed in 3a7ea1c4 and bc90c2ea, by `Retire`; tested by `LostClusterCommandTest` |

Defects 3 and 5 have one cause: a move takes no lock, and a cluster that is being removed still admits one. A mark in that cluster's log that refuses `Begin` would close the window; the second check only detects it.

Wrong guesses from reading:

- That a hint could raise a slot's version at the target, so that an `Abort` would answer "fenced". Hints have a version of their own.
- That a backup's header could name other slots than its snapshot holds. The node refuses the backup if the ownership changed after the snapshot's index.
- That a move posted as soon as `removing` appears would be lost. The command waits for that one, and keeps the cluster. Only a later move escaped it.

## Not tried

- Network partitions, clock differences, power loss, empty disks, undetected old disks, and two faults at once.
- Concurrent writers of one namespace, retries after their result's eviction, and `max_total_bytes`.
- More than about 2,000 requests/s or 20 MB in a fleet, and so any target for speed.
- Separate machines and their host command, tokens and TLS, a handoff during a move, and the Python, MCP and stock Redis clients.

## The race between a removal and a move

7e069e5a checked the other clusters again just before it deleted the cluster. That only narrowed the window: a move that its target had admitted could commit at the source after the check, and on separate machines
the nodes stop whenever the operator gets to it. An interrupted second check also left the cluster out of the fleet file.

| Option | Verdict |
|---|---|
| All moves take the lock of the cluster changes | It misses a request to the endpoint, and an operator on another machine. |
| The target refuses a move once its fleet file does not list it | That file may be copied later, or never. |
| Raise all its slot versions to the maximum | No new state, but unsafe: a higher version tells a sealed source that the target has fenced. |
| **The cluster commits `Retire`, which fails if it owns or imports a slot, and after which it refuses `Begin`** | Built, with two mutations. Its own log orders the two, so the second check is deleted. |

That closes defects 3 and 5 for a cluster that answers. A model that had not written it read the change, and found that an abandoned import blocked `Retire`, that a rerun could strand an unlisted cluster, and that a source
could keep waiting for it. The command now discards the imports, retires the cluster, and only then waits for the other clusters and checks them; `LostClusterCommandTest` runs these three paths.
A cluster none of whose nodes answered was still removed without `Retire`, and lost the slots of a concurrent move if it was running. [The sources now refuse that move](lost-clusters.md#a-removal-of-a-cluster-that-does-not-answer).
