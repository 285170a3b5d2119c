# An independent check of exclusion, membership changes and slot owners

A model that wrote none of the code reviewed 38e25970 and 87661d75 ([exclusion](exclusion.md)), the old-disk rules of [membership changes](membership.md), and a41abe3f (slot owners after a restore). It derived the quorum
intersections from the code, and turned suspicions into simulator scenarios. It wrote no exhaustive model, so "no counterexample" below means an argument on paper, and a test only where one is named.

**Verdict: exclusion can ship, with cb68588e.** The one hole that involved it was older than it, and reverting 87661d75 would not have closed that.

## Holes

| Hole | Result | Test | State |
|---|---|---|---|
| A deposed leader adds up faulty disks that never coexisted | A conflicting commit | `DeposedLeaderTest`, `DeposedLeaderOfSevenTest` | Fixed in cb68588e |
| A replaced leader keeps running beside two old copies | It confirms a write that is then lost | `ReplacedMachineAndOldCopiesTest` | **Open** |
| A restored target denies a fence of its lost history, which had passed the slot on | Two owners | `RestoredTargetTest` | Fixed in 4a420b4b |
| A target is restored while its source's `Reclaim` is pending | Two owners | `RestoredTargetTest` | Fixed in 789e89d6 |

### The deposed leader

The argument for exclusion ends several cases with "the existing argument holds". So the question was what that argument assumes without saying so. For a commit by all five nodes, it assumed that **two faulty nodes cannot rejoin without the leader**.

1. B, C and D depose the frozen leader A.
2. B and C reboot with old disks. They and E acknowledge A's entries, with both `Rejoin` entries.
3. B and C rejoin under D, without A. No disk is faulty now.
4. D is wiped, and answers A as the fifth, present node. A commits.

| What allows step 3 | Reproduced on |
|---|---|
| A recovery quorum. The rule for excluded leaders does not help, because a silent leader does not know of its exclusion. | main |
| The same, with no proposal but those of the 20 s timeout. D must inherit an uncommitted exclusion of A, and the conflicting entry is A's start entry. | main |
| The addition of a sixth node and the removal of A | main |
| The replacement of A | main, and release 1da26b19 |
| Seven voters, with no operator | main |

An election has a confirmation round, and thus a moment at which all its processes ran. A commit had none. **The first proposed fix was too weak:** it only made the unverified nodes acknowledge after the fifth had answered. With seven
voters, two empty disks could then still answer one after the other. The fix that landed counts every node that is not current only for a request sent after the leader had first heard from all their processes.

### The replaced leader

The author of exclusion suspected this one, and the test confirms it. A is replaced while B and C change their hosts, and all three rejoin in one quorum of five. The old machine and the copies that B and C left behind learn no generation, and all
three start or run as `current`. It needs no exclusion. By reasoning, the release has it too. So a replaced machine that still runs counts as an old disk. An exclusion has no such case: its first entry needs three current nodes, and a recovery quorum two.

## No counterexample

The named tests are in `ExclusionHistoryTest`. Five of its seven tests failed when five of the mutations in `exclusion.yaml` were applied together; the first two below were not run against a mutation of their own.

| Suspicion | Why it holds | Test |
|---|---|---|
| An exclusion is appended and truncated | Its first entry only restricts quorums. | `truncatedExclusionRestrictsNoQuorum` |
| An old disk still allows a recovery quorum that has ended | The end commits on all included nodes but one, so one of two current ones refuses. | `endedRecoveryQuorumElectsNoLeaderBesideAnOldDisk` |
| An old copy from before the exclusion meets the excluded nodes | One of them holds the first entry, so the replies differ, and it refuses the shorter logs. | `oldCopyFromBeforeTheExclusionFormsNoQuorumWithExcludedNodes` |
| Two nodes rejoin together, and both old copies return | Any third included node knows both generations. | `twoOldCopiesThatRejoinedTogetherConfirmNoRecall` |
| A download drops the exclusion | Snapshots hold it, and a restore resets it. | `downloadedSnapshotBringsTheExclusion` |
| Two uncommitted successors of one membership | A change waits for a commit in its leader's term. | |
| The membership changes during an election | An append ends the candidacy, and a candidate that a snapshot overtakes lacks committed entries. | |
| Barrier replies omit the exclusion's revision | Three included nodes meet every commit under any revision of that set. | |
| Released clients know no exclusion | It is part of the context hash, and ranks do not change. | |
| Removed machines keep running with an old membership | A majority of it holds its successor, or the generation of an old copy among them. | |
| A delayed `Begin` hides a target's restore | A scenario with that duplicate passed, and was not kept. Probably only the 250 ms clock check refused it, because `begunSlots` does not name the move. | |

## What the random runs reach

Each of ten safety mutations ran against the seeds 1 to 300 of `ExclusionRun`, on a build with a prototype of cb68588e. The suite runs 100 seeds.

| Mutation | Failing seeds |
|---|---|
| `quorum_misses_two_included_nodes` | 9 |
| `recovery_with_one_current_node`, `exclusion_ends_with_its_recovery` | 3 each |
| `recovery_counts_presence` | 2 |
| `replies_omit_the_exclusion` | 1 |
| `recovery_without_an_included_node`, `excluded_node_counts_in_a_barrier`, `excluded_node_reports`, `recovery_before_the_exclusion_commits`, `voters_change_beside_a_recovery_quorum` | 0 |

So they find half of the missing rules, each in at most 3% of the seeds. No random run had found any of the four holes. The first needs a leader that survives three frozen intervals and two rounds of disk faults, and
an episode has at most five steps. Random fleets have no restores at all. With cb68588e, the seeds 500,001 to 502,000 passed. **The scenarios and the argument carry the safety claim, and the random runs add little.**

## The price

The journal measures the time without writes honestly, with the cases in which exclusion loses. Two costs were missing from the docs:

- Two empty disks among the included nodes need `declare-current --accept-data-loss`, even beside three intact current nodes. Without the exclusion they rejoin by themselves. (`twoEmptyIncludedDisksNeedAnOperatorBesideThreeCurrentNodes`)
- A returning node counts in no barrier until it has caught up. If it replaces a failed included node, recalls stop for its whole download. (`returningNodeCountsInNoBarrierUntilItHasCaughtUp`)

## Not covered

- Real processes, and the binaries of released clients.
- Quarantine and slot moves under an exclusion were only read, and `declare-current` ran in one scenario.
- Six voters, and the old-disk rules of a learner whose id was used before.
- A restored cluster whose fleet file lacks a cluster, or that skips one which is being restored. Only hints protect its slots then. An answer 401 or 404 to the query for claims counts as "no slots".
- A restore of a version 1 backup counts as confirmed until the entry with version 2 is applied. That entry follows the jump directly, and no test tries a recall between them.
