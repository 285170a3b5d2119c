# Clusters that are lost, restored or silent during a move

[A check](check-of-moves-and-membership.md) of slot moves found no wrong reply under random faults, but several holes that need a lost cluster. Four remained.
[The manual](../docs/internals/slot-moves.md#lost-and-restored-clusters) has the rules. The rejected options were reasoned, not built.

## A removal of a cluster that does not answer

`Retire` orders a removal and a move in the removed cluster's log, so it needs that cluster. The command skipped it for a silent cluster, which may only be unreachable from the operator's machine. A move to it
after the last check was then deleted with it.

| Option | Verdict |
|---|---|
| Stop its nodes before the last check | On separate machines the `stop` action may fail, or only be printed, and it also deletes the data. |
| Refuse to remove a silent cluster | A dead cluster could never leave the fleet. |
| **Every other cluster commits `ExcludeTarget`** | Built. Each source's own log orders it with its moves, so the check that follows stays true. |

`Retire` stays for a cluster that answers: it also stops a source that the operator's fleet file lacks, or that is later restored. The exclusion is permanent, which is harmless because names are never reused.

## A restored cluster

Only the commands compared a backup's slots with the fleet's. With an outdated fleet file and one unreachable cluster, two clusters could serve one slot.

| Question | Choice | Rejected |
|---|---|---|
| Who knows that a check is due | The backup's index, which the numbering holds, is not below the table's `confirmationIndex`. | A marker file: a node with an empty disk would lack it. A check at each start: every restart would need all clusters. |
| Where requests are refused | At admission, on each node. The state only opens, and moves are refused too, so no entry can pass it. | In the engine: it knows neither restores nor whether the cluster is in a fleet. Through the view: `fleet up` starts a few clusters at a time, and would wait for ever. |
| How the others are asked | A read without a token, of what `/health` already tells anyone, plus versions | A command that each commits: a restored cluster has a new secret, so no other knows its key. |
| Pending moves of the lost history | Wait while another cluster imports the slot. A fence needs an import, so without one no delayed message can take the slot. | Abort them: that needs the key. |

Three wrong first designs, all found by reasoning before the code, and each now a mutation:

- **Trust the highest hint.** A fleet's backups are from different times. One can hold a hint about a move that the backups of both its parties precede; the true owner would then delete the only copy. Only a cluster's claim on a slot takes it away.
- **Ask once.** Without hints, a slot that moves from a cluster that is read late to one that was read early is in no answer. Two equal rounds exclude that, because versions only rise.
- **Compare versions as stored.** The source and the target of a fenced attempt have the same one. A source claims one less while it has an outgoing move.

A cluster that was restored and used at version 1 would have stopped serving at its upgrade, until all others had answered. A process that has seen such a write keeps serving during the check.

The confirmation is a write, so it made `restore.unchanged` false, and an interrupted restore could not have been repeated. The status now ignores that one entry.

## Sealed slots whose target is lost

Once a fence was sent, only the target knows the owner. No protocol can avoid that: if the source's `Release` decided instead, the loss of the source would block in the same way, and each move would pause for one more commit.
So an operator must declare the target lost, as with `recover declare-current`. What the nodes can check, they do, with the rounds above: the target may have fenced and passed the slots on.

The target's indexes were above the source's by an unknown amount. Without a jump, a client's `min_index` would wait for ever and its `if_version` could match another write. The source jumps by the clock, as a restore does, plus a
minute for the lead that moves add, and records the skipped range as lost for those slots only.

The declaration is in the leader's memory, not in the log: the command repeats it every 2 s, and an interrupted command leaves no order for later leaders.

**A restored target is a lost one too.** It answered `Abort` with "never fenced", which was true only of its backup. If its lost history had fenced and passed the slots on, the source resumed beside their owner.
The table now records for which slots an import has begun since the last restore. A seal follows an answered `Begin`, so a target without that record has lost its history. It answers `FORGOTTEN`, and the source reclaims instead of resuming.

A model that had not written the code found the same hole independently, and a second one. While a reclaim waited for a silent third cluster, the target was restored, saw only a sealed source at a lower version, and served.
The reclaim, which does not ask the target, then committed too. A restored cluster now waits while a confirmed one has sealed its slots, and meanwhile answers `Abort` if its backup has the fence. The source's log then orders `Release` and `Reclaim`.
`RestoredTargetTest` has the reviewer's schedules.

## Request ids of f513f7e

They have no slot, and one such id, even an evicted one, blocked every move from its cluster for good.

| Option | Verdict |
|---|---|
| Drop them | A late retry would apply twice. |
| Copy their results | While that table has results, every write of the target runs alone. |
| **Copy them as evicted ids** | Built: one watermark for the UUIDv7 ids, and 8 bytes for each other id. A retry gets `REQUEST_ID_EXPIRED` instead of its result, two upgrades after its write. |

All partitions read that table without a lock, so such a chunk runs alone, and so do the writes that are submitted before it is applied: whether the table can shrink decides which writes run alone, and must not depend on a replica's timing.

## Tests

14 scenarios in the simulator passed at their first run, apart from a fault of one test. Of 21 mutations, one survived because it was written wrongly, and two only made a step time out; the scenarios now assert on that wait.
On real nodes, an HTTP proxy withholds the target's answer to the fence. A source kept the target's address until a request failed, and so bypassed the proxy; an operator's request now makes it look the target up again.

## What remains

- Random seeds have no lost clusters: the models of the namespaces cannot undo a lost history.
- The commands still refuse a backup that has more slots than its cluster now owns, although the nodes could now delete the excess.
