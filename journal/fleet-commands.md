# The commands that grow and shrink a fleet

**Problem.** A fleet's clusters and slots were fixed for good; copying one under load missed 5,039 memories and brought back 5,120 forgotten ones. The nodes can now [move slots](../docs/internals/slot-moves.md).
An operator needs commands that plan those moves, may be killed at any point, and work on machines that they cannot log in to. The rejected options were reasoned, not built.

## State

| Question | Choice | Rejected |
|---|---|---|
| Who remembers a move | The source's log. Each command first waits for running moves, then reads the owners from the clusters and rewrites the fleet file. | A plan file: a second authority, which is wrong after a move that another operator, or a killed command, has started. |
| Who remembers an addition | `cluster-changes.json`, written first | "A cluster without slots is unfinished": then two clusters could not be added before one rebalance. |
| Order of a removal | Record, check the owners again, unlist, stop, delete | Stop before unlisting: the next run would find an unreachable cluster. |
| Names | Never reused | Reuse: hints, keys and backups name clusters. |
| Steps on hosts | One `--command` with an action | An SSH client in the product; or one option for each step. |
| A host whose `update` or `stop` fails | Reported, and the command continues | Failing: a dead machine would block its own removal. |

## The plan

A slot's weight is its share of the bytes plus its share of the requests, and clusters above their share give their highest slots to those below.

- **One weight or two.** Balancing both separately needs exchanges in both directions, and picks scattered slots. A cluster cannot be source and target at once, and each range lengthens `CLUSTER SLOTS`. With one weight, a
  cluster that is full but idle can offset one that is empty but busy; the limit of 90% of `max-memory` bounds the harm.
- **Little data or load.** With pure shares, a fleet with one namespace would give away 16,383 slots, and ten requests would outweigh gigabytes. Each slot counts 64 bytes more, and the requests' total 60,000 more.
- **A wrong first version.** It let every cluster give. One that had overshot its share by half a slot then passed a few light slots on, so it was both target and source; `BalancePlannerTest` found that with 7 and with 84 clusters.
  Sources and targets are now fixed first, and a cluster that has reached its share starts no further move.
- **Requests by slot** are summed over all nodes of all clusters. Right after a move, the slot's last minute is at its old cluster; a sum by cluster would move it back.

## Members

Every tool indexed a cluster's nodes by id, and the nodes keep a removed id in their own lists. `cluster.json` now lists only members, and the fleet file keeps the gap as a `removed` entry. Deriving the members from each
status instead would have cost every query of a remote cluster a 3 s timeout at the removed address. A file that is outdated is a reported problem, so that a rolling restart cannot skip a member. A moved node gets a new id,
because both machines vote for a moment.

## Under load

Two clusters of three nodes with 300,000 memories ran `bench --workload steady --rate 3000` for 85 s, on 20 shared vCPUs of a busy AMD EPYC machine. Meanwhile the fleet grew to four clusters, was rebalanced twice, with
the source's leader killed during a copy, and shrank to two. None of 254,500 requests failed, 1.16 million checked answers were right, and the digests were equal. `add-cluster` took 7 s, and removing a cluster with 40 MB 5 s.

The second rebalance moved another 19 MB of 156, in both of two runs, to the clusters that held the killed leader's slots. Its counts of the last minute, which included loading the data, had died with it. All nodes now report only the time since the latest start of one. Scaling the restarted node's counts instead would not bring back a burst that only it had seen.

## Clients of release 1da26b19

They identify a cluster by its slots, and send no name. Their handshake is distinctive: `CLUSTER INFO` before anything else, then data. Today's clients add `CLIENT SETINFO LIB-NAME`. `OutdatedClientTest` checks
the detection with the real Java and Python clients. Stopping at `CLUSTER INFO` alone would have counted every discovery and monitoring connection.

## Backups

Comparing the slot tables before and after the whole backup would repeat everything during a long rebalance. Instead each file's header names the slots that its cluster owned at its index, without sealed ones, and the
command repeats only the clusters whose slots have changed, until the headers partition the slots. A node refuses a snapshot if its ownership changed while that was written. So a restore can check the files alone.

A host's fleet file is not rewritten after a move, and would then accept exactly the outdated backup. `init-node` has no token, so `/health` names a cluster's slots, and `init-node` refuses those that another cluster reports.
A cluster that it cannot reach is not checked.

**What stands in the way.** The tools refuse a backup whose slots differ from the present ones, although one from
before the cluster gave slots away holds all that is needed. The nodes can now [delete the excess](lost-clusters.md), but only at cluster version 2, and only if the backup has a slot table or the configuration has the backup's slots.
