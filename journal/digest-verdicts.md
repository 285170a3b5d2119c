# Keeping a digest difference

**Problem.** Reports lived only in memory. On five processes of f513f7e, node 5 got a substituted class that flips one bit of its
digest. `migrate check` reported it; after nodes 1 to 4 had restarted in turn, `migrate handoff` succeeded. It now gets
`MIGRATION_BLOCKED`. By reading, 64 later checks also evicted the difference.

| Option | Verdict |
|---|---|
| Require a fresh check before each handoff | Misses a differing node that is unreachable, and needs the lease holder. Not built. |
| Store it in each node's hard state, and gossip it | Wiped disks and a cut-off leader need another quorum round. Not built. |
| Record it in the legacy history and in snapshots | Raft's leader may lag in that log, and cannot catch up without a lease holder. Not built. |
| Record it in the Raft log, and judge `HandoffIntent` when it is applied | Chosen. That log is never compacted before the fence, so no snapshot format changes. |

- A difference in the phase `legacy` enables Raft, which is the state after an abort.
- Verdicts merge by (generation, index, strength). Letting the last entry win would make nodes with different subsets of the reports
  overwrite each other for ever.
- A check that finds the same difference again is recorded again, in 13 bytes for each node. Otherwise a delayed equal verdict from
  between the two checks would clear it.
- Running a new check inside a blocked handoff was considered and dropped: an irreversible step should not clear its own
  obstacle. Only a marked node that starts without a usable disk runs a check by itself.
- The node that takes the handoff command may not know the difference yet, so Raft's leader itself refuses to resign for it.

1,500 seeds with an injected difference (26, 76, ... 74,976) passed. A handoff was blocked in 1,486, and in 1,232 on a node whose
snapshot covered the check.

## What else used the differing node

Node 1 of three processes got a substituted class that drops one namespace's writes.

- `migrate check` asked node 1, which listed itself as `equal` and both intact nodes as `different`. Only `unresolved_nodes` was right.
  The simulator's invariant required that comparison. Both now compare with the majority's digest, if there is one.
- `backup create` chose node 1, warned, and exited with 0. The restored cluster lacked the acknowledged write. The command now
  refuses an unresolved source if another reporting node is not unresolved, and takes that one. Refusing every backup during a
  difference was dropped: an operator wants one most before replacing a disk.
- After a transfer to node 1 and a compaction, a wiped node 2 got node 1's state. The next check cleared node 1 and named
  the intact node 3.

## Quarantine

| Option | Verdict |
|---|---|
| Exit and keep the files, as a node with a forked log does | Smallest, but the node can no longer answer the check that found it, and no check can clear it. A replayed verdict would stop the disk that replaced it. Three nodes have no quorum after a reboot of all, which needs all three. Not built. |
| Mark the disk `stale` | Rejoining restores the log, not the state, and would make it `current` again. Not built. |
| Keep voting, but neither lead, serve nor send snapshots | Chosen. The log does not depend on the state machine. A wrong quarantine costs one check. |

- The verdict is in the hard state, because the Raft log records verdicts only before the fence.
- Reports are sent once, so peers repeat a `DigestConflict` to the node.
- A quarantined process that has not seen a majority contradict its own latest digest asks for a check. The interval doubles: each
  disputed check adds an entry to a log that is not compacted before the fence.
- Refusing snapshots alone is not live. A lagging candidate for the lease picks the quarantined node as the source of its fetch, and
  waits. Granting only to candidates with at least its own log failed 6 of 400 seeds: with unverified or stale peers, the quorum needs
  this node. It now serves its log, and refuses the pre-vote and the grant only to a candidate that would need its snapshot. Its log
  is [fetched last](corruption-between-nodes.md#a-quarantined-node-still-supplied-its-log).
- Cost: with three nodes, one quarantined and one down, the third cannot be elected if its log is the shorter one.
- Seed 20,776 of 800 then wiped one of three disks while the second lagged, so five committed entries were only in the quarantined
  snapshot. Neither choice is safe. The cluster waits for `recover`, which the simulator runs in exactly that state.
