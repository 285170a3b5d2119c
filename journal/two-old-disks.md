# Two old disks lost acknowledged writes

Found by a model that compared the documents with the requirements; `DivergedNodeTest` already built the loss on real processes.

**Symptom.** A, B and C hold a write. A and B reboot from old copies while C is cut off. After 5 s, A, B, D and E elect a leader
and reuse the write's index.

**Cause.** A quorum of four overlaps a commit in only two nodes, and both may be old.

**Fix.** A quorum without a current majority needs all nodes, of which a majority plus one are not stale. A stale node answers
rounds as present, and any reply in the leader's epoch counts as presence, so a download delays nothing. `replace-node` works
without `--accept-data-loss` while only presence is missing.

Two simpler forms are unsafe:

| Form | Fault |
|---|---|
| Every node that reports `stale` is present | An intact C that has also rebooted reports `stale` for 5 s, and completes a quorum that ignores its log. A mutation shows it. |
| Any earlier reply in the epoch is presence | C may have replied before it promised a later epoch with A and B. Presence must be later than each unverified node's first acknowledgement. Reasoned only. |

**Tests.** `OldDiskTest#twoOldDisks*`, `AbsentNodeTest` for the operator's way out, and `quorums.yaml`, whose first mutation is
the old rule. Random runs allow any minority of old disks. The tests of forks need `declare-current` to build one.

**Cost.** Five nodes stall while one is absent and two or more are unverified, as after a power failure from which one machine
does not return, until it returns or is replaced. If a quarantined node has the longest Raft log then, it must be replaced too.
Three nodes are unaffected.

**One broken link.** A model that read the quorum rule predicted a stall after a reboot of all machines. `UnverifiedPartitionTest` shows that a node
which reaches all others is elected, except in Raft if the longest log is only on an end of the broken link. That node lacks one of the five
answers, and refuses its vote to the others. Counting its refusal as presence would lose the writes that only it holds. Raft would need a fetch
like the lease's, a new path in every election, for an outage that ends with the link's repair. It stays an expected failure.
