# Changing the membership

## Problem

A cluster's node count was fixed for good. Growing from three nodes to five was an outage, and moving a node meant stopping it first. The protocol's rules also said "3", "4" and
"all", and several exist only because a disk can be old. Raft's own argument for membership changes does not cover those.

## Each rule for a membership

A membership has n voters, and the majority m = n / 2 + 1, rounded down. "Latest" is the last one in the node's log, committed or not.

| Rule for five nodes | Its form | Whose membership |
|---|---|---|
| A vote or commit needs 3 current nodes | m current voters | The latest of the candidate or leader |
| Or all 5, with 4 that are not stale | All voters, with m + 1 not stale | The same |
| The confirmation round | The same voters | The same |
| A barrier is the third lowest of the replies | The m-th lowest of the replies of voters | The latest durable one, equal in all those replies |
| A probe needs 3 reports of one context | m reports; the context covers the voters, and the header has rank and count | The same |
| A `Rejoin` commits on 3 other nodes | On a quorum without the node, as before | The leader's latest |
| The time is that of 3 clocks | A majority of the voters and the node itself | Its latest |
| A TTL's time is confirmed by 3 | m voters | The leader's latest |
| 3 equal digests, or 3 conflicts, decide | m voters; learners get a verdict but give none | Its latest |
| Grants, seals and the fence | Unchanged: no change precedes the fence | The initial one |
| The witness | Unchanged: it names no count | |
| The hello and `wal.manifest` have equal counts | They keep the initial count | |
| A lost list of revocations needs 2 peers | n / 2 voters | The applied one |

**Even sizes.** The purpose of m + 1 is that the stale disks and one undetected old disk cannot hide a promise of m nodes. For an even count, n − m + 2 = m would do that, and would let two voters recover from a reboot.
**That was a wrong guess, and it was on main for some commits (from d4bf98d0).** It passed 4,000 runs, and the 1,872nd of the next 6,000 lost a write. With the voters {3, 4}, node 6 was promoted, and that entry and a write committed on 3 and 6. Node 3 came
back with an old disk, and it and node 4, which knew only {3, 4}, elected a leader. A promise of a *neighbouring* membership can lie on only m − 1 voters of an even one, so m + 1 is needed after all. With four voters, the relaxed rule loses a write to
one old and one empty disk; that is now a scenario. Two voters then have no quorum after any reboot, so a removal must leave three.

**Barriers.** Let a majority of M reply, each with M as its latest durable membership. A write that was committed under M or a neighbour of M is on one of them, because such majorities intersect. One under an earlier
membership precedes M's entry, which all of them hold. One under a later membership would need M's successor to be committed, and so durable on one of them. The argument uses only the set of voters, so replies carry
a mask and no position, and adding a learner disturbs no round.

**Old disks.** A copy holds the membership of its time. If it is undetected, it needs all voters of that membership, and any of them that holds a later entry refuses. So the tolerated number of old disks is that of the smallest
membership since the copy: two copies from the time of three nodes, and a third node that has been cut off since, can fork a cluster of five. This is reasoned, and the simulator stays within that bound.

## Choices

| Question | Choice | Rejected (reasoned) |
|---|---|---|
| One voter at a time, or a joint membership | One at a time | A joint one doubles every rule above. |
| The leader's own removal | It resigns, and its successor appends the change | A leader outside its membership, and non-voters that must campaign because only they hold their removal. Here a node never receives its own removal. |
| How addresses spread | As the generation of the id, which every message carries already | Addresses in the entry alone: a lagging node could not answer a leader that it does not know. |
| When an id gets its generation | When the change is applied | When it is requested or appended: a deposed leader could then supersede a live voter. |
| How a removed machine stops | Its removal is a generation too | A message of its own. The generation also keeps it out of every quorum of an old membership. |
| The membership before the first change | The initial count, in every node's file | The length of the file's `nodes`: a new node that replays the log from its start would see other quorums than its peers did. |
| Who promotes | The leader, by itself | A second command, which an interrupted operator would leave undone. |
| A repeated or late request | It names the next revision, and the receiver derives it again after a barrier | A token: the leader forgets it with the next snapshot. |
| A removed id in the status | It stays, as unavailable | A list with gaps: released clients and the fleet's file index nodes by id. |

## Tests

`MembershipTest` has 17 scenarios, and `membership.yaml` 20 mutations, all caught. `MembershipRun` changes the membership under the simulator's faults, mostly by proposing straight to a leader, because few commands
pass their barrier during a partition.

After the correction above (dbd5414f), the runs 10,001 to 24,000 passed, with 95,859 committed changes. One lost write in 10,000 runs shows how rarely they reach an old disk at a change of the count, so that is weak evidence
for those rules. So two thirds of the runs now often reboot the leader with a recent copy of its disk just after a change commits, and may spoil a second disk. 7,000 runs of that kind violated no invariant; one missed the liveness check, because such a fault came after the faults had ended, which is fixed.
The strength of the random runs against the mutations was not measured.

On real processes, a script used the two endpoints under `./relaymem bench --address ... --workload steady`, with 3,000 namespaces and the Java client. **One run each**, on AMD EPYC vCPUs of a busy machine. The new node's time includes its start.

| vCPUs, requests/s | Changes | Until a new node votes | A removal takes | Failed, wrong | Recall and write p99, longest write gap |
|---|---|---|---|---|---|
| 12, 3,500 | From 3 to 6 voters, then one follower removed | 3.2 to 3.4 s | 0.08 s | 0, 0 | 2.0 ms, 4.7 ms, 32 ms |
| 2, 500 | From 3 to 5, three nodes moved with the leader among them, and back to 3 | 7 to 12 s | 0.05 to 0.42 s | 0, 0 | 25 ms, 59 ms, 309 ms |

The first run ended early: the removed process still held the witness's lock when a node with its id started on the same host. A run that moved all five nodes completed its changes, but has no verdict, because `bench` reads back through
the addresses with which it started. No node was killed or paused in these runs.

Two more wrong guesses:

- **That a removed node would learn of its removal in the core.** The members send it nothing, and drop its messages. In a server the hello of its next connection tells it, within about 2 s.
- **That shrinking from five would show a barrier of mixed memberships.** On paper, the removed nodes' generations hide it. The scenario grows from three instead.

## Open

- With seven members no id is free, so a node cannot be moved without removing it first.
- The random runs do not combine membership changes with replacements, restores or digest differences.
- The [exclusion of silent nodes](exclusion.md) was built later, on these rules.
