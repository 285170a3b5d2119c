# Excluding silent nodes

## Problem

A rebooted disk may be an old copy, so it counted only while all five nodes were present. One dead machine and a zone that reboots, or a zone that is down and a third machine that reboots, stopped a
cluster until an operator acted, although every disk was intact (`BareMajorityTest`).

## The rules

S is the excluded set, of one or two of five voters, and N the rest.

| Name | Quorum |
|---|---|
| M | Three current nodes that miss at most one of N |
| F | All five present, four not stale, as before |
| R | All of N, none stale, two current. Only while the latest membership allows recovery. |

1. R is counted by the code that counts F: every node checks the candidate's log and records its vote, the confirmation round follows, and an unverified node's acknowledgement counts from its `Rejoin` on.
2. The exclusion is part of the membership, and changes one step at a time: none, S, S with R, S, and then none, another S or other voters.
3. A leader in S commits only with M.
4. Barriers and probes count three nodes of N that name the same S.

## What differs from the first design

The design on paper had passed 207,000 runs of a model with atomic rounds. Writing its proof gave simpler rules, and one more.

| On paper | Built | Why |
|---|---|---|
| The old and the new rule both apply until a change is known to be committed. | An intermediate entry, which restricts M and allows no R | M under any S is a majority, so each step is an ordinary single change. No rule depends on the commit index, which a reboot can lose. |
| In a vote, rebooted nodes are only present, whatever their logs. | They vote. | On paper, two leaders of one term were possible: A and B elect A beside the moved C and D, A and B reboot, and the old copies of C and D elect C beside them. |
| A commit needs a third copy, and every node of N must have stored the rejoining nodes' generations. | It needs all of N. | One predicate serves elections and commits, and the first counterexample cannot begin. It costs the case in which one of four is down and not yet excluded. |
| Stale nodes are present in R. | They are not. | Two stale nodes and an old copy would hide all three copies. It costs the case of a dead, a wiped and a rebooted node at once. |
| | Rule 3 | R elects a leader without the nodes of S, so a deposed leader among them survives. Three old disks, at most two at a time, could then complete its F. This is reasoned; the mutation shows only that the rule is in effect. |

Removing the silent nodes from the voters would need no new rule, and was rejected: three voters commit on two disks.

## Safety argument

It assumes the [tolerated faults](../docs/internals/protocol.md#old-empty-and-corrupt-disks). An **old copy** is a disk that starts as current on a host that its node has left. A replaced machine that still runs is one too.

**Only neighbours meet.** Take the first commit of an entry w, by L in term t, and a leader L' of a later term that lacks w; choose the lowest such term, and for it the lowest index. So L' holds every entry that committed before w. By Raft's
argument for single changes, the memberships of L and L' are equal or one step apart. If neither allows R, their quorums are a subset of those without an exclusion, and the existing argument holds, [as corrected below](#a-hole-that-the-review-found). Otherwise both have the same S.

**Two facts.** (a) Whoever holds a `Rejoin` entry knows its generation, because the message that brought it did. (b) The confirmation round gives an election a moment T at which all its processes had voted and still ran.

| Commit | Election | Why L' holds w |
|---|---|---|
| M | R | Some node is current in both, because M misses at most one of N and R has two. With one generation in both, it is Raft's case. If it voted under a later one, its `Rejoin` follows w, or came from a leader that holds w. If it voted under an earlier one, it is an old copy whose `Rejoin` committed before w; L' holds that entry, and by (a) discards the vote. This needs no bound on the faults. |
| R | M | The same |
| R | R or F | L is in N by rule 3, so it had voted or restarted by T, and w committed before T. At least three nodes of N hold w, and all of them are present at T. At most one is stale, so at most two are faulty. The third has kept w or regained it with a `Rejoin`, and refuses L'. |
| F | R | As above, w committed before T. If N has four nodes, three of them hold w. If it has three, two hold w, and both could be faulty. One of those two is current at T, so it is an old copy of a node that had acknowledged w under a later generation. If that was as a current node, L' holds its `Rejoin`. Otherwise F required the third node of N to answer a request with that generation. That node is not faulty, so its reply makes L' discard the old copy's. |

**One leader in a term.** M and R share a node that is current in both, as above. Of two elections by R, or by R and F, all of N is present in the later one. Each node of N voted in the earlier one or was stale, at most two are
faulty, and one that has rejoined since holds an entry of that term or a later one, and refuses.

**Recalls.** Let Q be three current nodes with the same S in their latest durable membership, and none of them in S. Q meets the current holders of every commit under that S, because it misses at most one of N. A commit by R under
another exclusion is in the logs of all of Q if it precedes their membership's entry. Otherwise a majority had committed the entry that began that exclusion, and an entry of the term of the leader that allowed R; one of Q holds
both, so its membership's entry comes later and follows the write. That leaves old copies in Q. Take the first `Rejoin` that superseded one of them. Its quorum met Q, by the same cases, in another node that was not superseded yet, whose
reply has the later generation. The counting node then discards the old copy's reply, and a client sees two contexts.

## Tests

`ExclusionTest` has the two schedules that broke the first draft, and one for each rule; `exclusion.yaml` has 15 mutations, all caught. Nine of them end in a lost write, two leaders or a stale recall.
`ExclusionRecoveryTest` runs both failures on real processes under checked load, with old disks.

**The first random runs were weak evidence.** `ExclusionRun` with coarse steps and timed faults passed 20,000 seeds, with about 3,000 rejoins beside two current nodes. But of six mutations that lose data, 1,500 seeds caught one. A loss needs
an exclusion, a commit on a chosen group, two disks of that group from just before it, and an election in another chosen group. `ExclusionEpisodes` draws only such schedules, in half of the runs.

| Mutation | First failing seed of 1,500, before | With episodes |
|---|---|---|
| A quorum misses two included nodes | none | 30 |
| R with one current node | none | 792 |
| R counts a node that is only present | 633 | 61 |
| Reports omit the exclusion | none | 28 |
| An excluded node reports | not run | 22 |
| The exclusion ends together with R | not run | 27 |
| R without one of N | none | none |
| An excluded node counts in a barrier | none | none |
| R before its exclusion commits | not run | none |

The last three rest on their scenarios and on the argument. With episodes, the seeds 1 to 1,000 and 100,001 to 120,000 passed, with about 13,000 rejoins beside two current nodes. After the correction below, 200,001 to 206,000 passed.

**A bug that the liveness check found,** in 5 of 10,000 seeds: the leader measured silence by the time that it resets when a node takes a new generation. So every rejoin looked like silence since the election, and a leader could end the
recovery quorum just when it needed it. It now keeps a second time. It also measures against its last contact with a quorum, not its clock, so that a leader that is cut off or paused excludes nobody.

## A hole that the review found

A model that reviewed these rules lost a write with never more than two faulty disks (`DeposedLeaderTest`). A frozen leader A is deposed and excluded without knowing it. B and C reboot with old disks and acknowledge
A's entry. They then rejoin through R, so no disk is faulty. Finally D is wiped and answers A as the fifth, present node, and A commits by F.

The argument above had taken the existing proof of F for granted, and that assumed that B and C cannot rejoin without A. The same schedule works through a membership change, and through a replacement of A, so **release
1da26b19 has the hole too**. The 41,000 random runs had not found it.

F's commit lacked what the confirmation round gives an election. The leader now notes when it last received an answer from a new process or generation. An unverified or merely present node counts only with an answer to a later
request, so all those processes ran at that moment, and their faults count together. That costs one heartbeat in a recovery. It also covers two present nodes among seven, which a first, narrower proposal did not (`DeposedLeaderOfSevenTest`).

## The price

If an excluded node returns as `current` while two included ones are down, the cluster waits where it used to continue. No rule can avoid that. With S = {E}, let C, D and E commit a write while A and B are down. If C and D then
reboot with old disks and E dies, A and B see exactly the failure that R is meant to survive. So one of the two groups must wait.

`ExclusionAvailabilityTest` runs the same failures with and without exclusion, with the production timeouts. Three failures of a node or a zone begin within 2 minutes, and last 10 s to 5 minutes. A failure that is no reboot ends with a
`current` node, like a partition. Each row has 500 schedules (`-Davailability.seeds=500 -Davailability.rebootPercent=N -Davailability.deadNode=false`).

| First failure | Reboots | Mean time without writes: without exclusion | With it | Schedules over 2 s better; worse |
|---|---|---|---|---|
| A machine is dead for 10 minutes | none | 42 s | 42 s | 0; 0 |
| | half | 166 s | 86 s | 100; 0 |
| | all | 317 s | 133 s | 211; 0 |
| Like the others | none | 29 s | **37 s** | 0; 49 |
| | half | 57 s | 53 s | 44; 17 |
| | all | 85 s | 71 s | 74; 0 |

So exclusion loses where long failures overlap and nothing reboots, and wins where a machine stays away. We chose it because its outages end when the failed nodes return, while the others last until an operator replaces
the dead machine. The weights of these schedules are our assumption, not a measurement of a fleet.

## The timeout

Each change of S changes the context of the reports, and restarts the barrier rounds in flight. A node that is killed for 10 s and then replays its WAL should cause neither, so the timeout is 20 s.

## Open

- A reboot within 20 s of the failure, or during the three entries of a change of S, still needs the absent nodes (`BareMajorityTest`). So does a reboot that leaves fewer than two current nodes.
- Only five voters exclude, and only after the fence.
