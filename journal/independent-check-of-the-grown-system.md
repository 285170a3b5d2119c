# An independent check of the grown system

The project's own checkers were written with the code, and can share its misunderstandings. So a model that wrote none of the code listed
what the requirements and the user docs promise, and wrote its own recorder, reference model and checker from those docs. They are not part of
the repository, and use nothing of `chaos`.

**It found no lost write and no stale recall.** Two hybrid searches differed from the documented formula, because rounding split a tie.
One run stopped serving, in a way that the docs describe.

| Round | Commits | Completed runs | Attempts | Acknowledged writes | Successful recalls | Faults |
|---|---|---|---|---|---|---|
| 1 | 11c360d9, 010ea2e2, 89bebedc, a6f13946 | 22 | 2,915,397 | 448,389 | 1,460,125 | 1,232 |
| 2, with new seeds | 9dee246b | 17 | 2,468,094 | 389,394 | 1,277,970 | 927 |
| 3, after a [later fix](hung-compaction-before-an-offer.md) | 96024f4e | 9 | 1,161,949 | 184,263 | 603,130 | 426 |

All other counts are of round 2. Round 3 had new seeds too. It omitted the upgraded fleet, the fleet with the large namespace, the migration of five nodes and the maintenance scenario.

## The promises

| Promise | How the history is checked | Evidence |
|---|---|---|
| P1: acknowledged writes survive | At the end, each node returns each of its namespaces, equal to a replay of the acknowledged writes. No digest differs. | Every run |
| P2: one authority | Indexes are unique, follow real time, and their epochs never fall. All status samples name one leader for an epoch. | 534 epochs |
| P3: a retry applies once | All results of a request id are equal, through any client and node. Other contents are refused. `REQUEST_ID_EXPIRED` comes only after 10 minutes. | 117,945 repeated results, 16,821 conflicts, 2,370 expired ids |
| P4: linearizable recalls | A recall includes each write of its namespace that was acknowledged or observed before it began, and none that was sent after it ended. With `min_index`, it reaches that index. | All recalls; 229,843 with `min_index` |
| P5, in part: explicit errors | Each error is one that the request can get, with the right `retryable` flag. A retry resolves each unknown outcome. | 22,357 unknown outcomes |
| P6: a minority refuses | An isolated node acknowledges no new write and answers no linearizable recall. | 29,985 attempts on such nodes |
| P7: the fence | All nodes report one fence, and each write's epoch and index lie on the same side of it. | 4 handoffs under faults |
| P8: one view | Health and status agree at equal `view_version`. | 48,776 samples |
| A recall is exactly the state at its index | Ids, versions, contents, vectors, times, counts, order and ties equal the model's. Cosine, BM25 and fused scores are within 1e-5. | All recalls, but see approximate searches |
| An approximate search returns present memories with true scores | The same, except for omissions | It found 15,123 of 15,138 nearest memories among 70,000. |
| Writes are atomic, and their conditions and counts are right | Replay by index. A state during the request must justify each `NOT_FOUND` and `VERSION_MISMATCH`. | 134,247 such errors |
| A refused write is never applied | The replay omits it, so any trace of it fails a recall. | 54,956 writes |
| Expiry is within 1 s, and final | A memory may be absent only near its expiry time, which a refresh moves. It is never present at a later index. | 27,744 expiries |
| Paging returns each lasting memory once | Pages from different nodes, in the first page's order | 47,848 listings |
| Pipelines take effect in order | The indexes of six commands on one connection | 68,659 commands |
| A quota is never exceeded | The model's bytes after each write | 10,942 writes |
| A rolling restart fails no request | No Java or Python call ends in a retryable error. | 14,711 calls |
| Operations complete, and nodes recover | Each command succeeds, if need be when repeated. A restarted node is `current` within 100 s, no node exits by itself unless removed, and none logs an error. | Every run |

## The method

Each run has real nodes on loopback addresses in its own network namespace, and lasts 3 to 14 minutes. Up to six ran at once on 11 of 32 AMD EPYC
vCPUs of a busy machine. Three recorders start up to 300, 700 or 2,500 operations a second in all, by scenario, on 34 small namespaces of uneven popularity, and log each attempt with its
start, end and reply. Request ids are UUIDv7, UUIDv4 and counters. Some timeouts are as short as 2 ms, so that attempts are abandoned while they still execute.

A Python `get` or `count` and a recall across namespaces return no index. They must equal some state between the request's start and its end.

| Client | Successful recalls |
|---|---|
| HTTP; RESP, with and without forwarding | 124,211; 243,751 |
| Java: defaults, barrier only, probes always, a zone, and a zone with probes | 449,616 |
| Python: with probes; with a zone; asyncio | 75,893; 75,629; 89,407 |
| The Java and Python clients of 1da26b19 | 164,093; 55,370 |

| Recall | Count |
|---|---|
| Get; list; count | 302,118; 438,271; 99,861 |
| Search by vector, exact; with `"exact": false` | 184,831; 87,233 |
| By keywords; hybrid; hybrid with `"exact": false` | 43,181; 43,182; 43,244 |
| Namespaces; lists and searches by prefix | 21,099; 14,950 |
| Of all these, with a filter | 319,278 |

Three threads overlap: one for faults of processes and disks, one for the network, and one for the operator's steps. Most faults hit the leader.

| Fault | Count |
|---|---|
| SIGKILL of a minority; of a whole cluster; SIGTERM; leader transfer | 38; 11; 18; 29 |
| SIGSTOP for up to 5 s; for 8 s | 76; 18 |
| Empty, old and corrupt disks, within the documented bound | 21; 47; 15 |
| Restarts without a witness, as after a reboot, some of them with such a disk | 65 |
| A minority cut off with nftables; the same with some clients confined to it | 67; 142 |
| One direction; one link; only the clients; a cluster's HTTP ports from the other clusters | 56; 74; 78; 77 |
| Links limited to 30 to 300 KB/s; 3% or 15% packet loss | 71; 65 |

| Scenario | Steps |
|---|---|
| Mixed builds | A cluster of 1da26b19 is upgraded node by node, one node goes back and forward again, and the upgrade is finalized: in `legacy`, in `shadow` with a handoff between the builds, and in `raft`. New features are requested throughout. |
| An upgraded fleet | The same for two clusters, followed by slot moves. One run first waits until results are evicted, and repeats its oldest request ids across the moves. |
| Slot moves | 46 moves by HTTP, 17 aborts and 21 `move-slots` commands, some killed and repeated; `add-cluster`, `rebalance` and `remove-cluster` |
| Membership | 6 `add-node`, 11 `move-node` and 8 `remove-node` commands |
| Exclusion | 3 times, one or two nodes are excluded, and all but two of the others reboot. The excluded ones return while two included ones are paused. |
| Migration | Start, abort, start, handoff and finalize, with five nodes and with three |
| A large namespace | 70,000 memories, so that the approximate index is used, in one cluster and in a fleet that moves slots |
| Maintenance | A zone is drained and the vector type changed under faults; a compaction and a rolling restart follow without faults. |

## The checker can fail

- It was given 36 corruptions of a passing history, one at a time, and the expected check reported each. Among them: a memory missing at the end, a visible
  refused write, a shared index, a retry with another index, stale recalls with and without an index, scores off by 1e-4, a revived memory and a repeated page.
- In one further run, the HTTP and RESP recorders added `min_index: 1` to recalls that they logged as linearizable. The checker reported 784 stale recalls and 872
  answers from an isolated minority. So the faults do produce stale nodes, and the workload reaches them.

## Findings

**Rounding can split a tie of keyword scores.** In one run of round 3, two hybrid searches had other scores than the model's, and one of them another first result.
It needs no fault. Store `cloud lemon violin river salt train violin` with the vector `[1,0]` and `milk milk` with `[0,1]`, and search for `lemon milk cloud` with `[1,0]`:

| Memory | Keyword score by the formula | Returned | Hybrid score by the formula | Returned |
|---|---|---|---|---|
| The first | 20/81 | 0.2469134 | 1 | 0.9892470 |
| The second | 20/81 | 0.2469135 | 0.9946237 | 0.9946237 |

Equal keyword scores should share a rank, but `RankFusion` compares the computed ones, which differ by 1e-7. That takes different texts whose scores coincide exactly.
The checker first reported one of the two as a revived memory, because only a state with an expired memory explained the score. Each term's share of a score is rounded down, so scores now count as equal if they differ by less than one unit for each term of the query.
The check was not repeated after that fix, apart from this example.

**Two lost disks during an exclusion stop the cluster.** In a 23rd run of round 1, nodes 1 and 3 had just returned and were still excluded when the disks of
nodes 2 and 5 were corrupted. Three current nodes then waited for an operator, and the status said why. That is the [price of exclusion](exclusion.md), and a known issue.
The run was abandoned, and later runs lose only one disk while a node is excluded.

Every other report was the checker's own mistake:

| Wrong guess | Fact |
|---|---|
| A `remember` over an existing id sets `created_at_ms`. | It keeps it. |
| The Java client's `forEachNamespace` is sorted. | It visits one cluster after another, as its Javadoc says. |
| A quota counts 4 bytes for each component of a vector. | It counts the stored bytes, so half of that with `float16`. |
| A node never exits by itself. | A removed one exits with status 78. |
| Retries after 10 minutes exercise the fingerprints. | None of the first long run's did, because results are evicted only above a tenth of `max-memory`. Later runs used 2 MB. |

## Not covered

- **The 2 s bound on answers**, and with it the rest of P5. The nodes lacked CPU, which the docs exempt.
- High rates and large nodes. In all scenarios but one, nodes ran with the short warm-up, and outside those with the large namespace only with the C1 compiler, because compilation otherwise took most of the CPU.
- Clock faults, power loss with unsynced writes, slow or failing fsyncs, and links with added delay. The machine's kernel had no `netem`.
- Backups and restores, `replace-node`, `declare-current`, lost clusters, and data of the releases before 1da26b19.
- Tokens, TLS, `max_total_bytes`, `int8` vectors, metrics, erasure from files, and texts other than plain English words.
- The TypeScript client, stock Redis clients, the MCP server and the LangGraph store.
- In a fleet, indexes and real-time order are compared only within a namespace, and the fence only between nodes. An approximate hybrid search of the large namespace is checked for its contents and order, not its scores.
- A write that is lost, but overwritten before any recall, shows only if its index is reused or its request id is repeated.
