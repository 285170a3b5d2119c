# Replacing a machine

## Problem

A node that restarts with an empty disk is safe, because its earlier process is gone. A replaced machine is not gone: it can
return with its disk, and after a suspension even with its witness, so it is `current`. Six machines then hold five ids, and
{old B, D, E} and {A, new B, C} are two disjoint majorities. The mutation `superseded_sender_counts` shows the result: a
recall at index 3 after index 5 was acknowledged.

## Options (reasoned)

| Option | Verdict |
|---|---|
| A membership change in the log | Needs joint quorums in two logs, across the fence, and in the read barrier, which has no leader. It cannot run without a quorum, which is when machines most need replacing. |
| Change the address in every configuration | The old machine still dials the lower ids, and a node that was missed keeps counting it. |
| **A generation for each id, in every message** | Chosen. The ids and the quorum sizes never change, and the existing rejoin supplies the agreement. |

## Why it is safe when only some nodes know

The new machine starts `stale`. Its `Rejoin` commits on three of the other four, and each of them wrote the generation to its
WAL before the entry. A quorum with the old machine needs two of those four, so it includes one that knows, and that node's
reply carries the generation. Until the rejoin, the old machine may still count, and the new one does not.

The plain rule, "adopt higher generations and ignore lower ones", left five gaps:

1. **Replies that were already counted.** A reader can have the old machine's barrier reply, and then get one from a node that
   knows the generation but lacks a later write. Without discarding the first reply, the recall is stale
   (`superseded_barrier_reply_stays`). Acknowledgements, votes and seals are discarded too, although we found no schedule in
   which keeping them loses data; their scenarios assert only the rule.
2. **Two replacements with one number**, when the command is repeated on a node that missed the first. Generations are
   ordered by number and then address, so one of the two supersedes the other.
3. **A replacement that starts from a copy of the old disk** would be `unverified`, and count in quorums of four. A node's own
   generation comes only from its configuration, and a disk that a lower one wrote is `stale`.
4. **Connections.** A link adopts the newest authenticated connection, so a returning old machine would displace its
   replacement's for as long as it loads its data. The hello now has both generation numbers.
5. **Nobody dials the old machine**, and node 1 dials nobody, so it would never stop. A node without a connection to a higher
   id now dials it every 1.5 s, only to exchange hellos.

Gaps 4 and 5 came from reading the transport. So did this one: a node resolved every peer's name at start, so deleting a dead
machine's DNS name would have kept the survivors from restarting. Names are now resolved in the background.

## Cost

Until a machine is replaced, a message is one byte longer and the WAL is unchanged. Each replaced id then adds 6 bytes and its
address, about 30 bytes, to every message, and a few allocations to decoding it; that was not timed. Sending only numbers would
be smaller, but needs a second channel for the addresses, and a node could then know a generation without its address.

## Results

- 4,713 seeds with replacements (8, 18, ... 47,128) pass on commit 8ff4e78. In 2,751, an old machine received a request after
  its replacement had rejoined; a replacement led in 1,483, and an already replaced machine won an election in 85.
- The only failures on the way were the simulator's own: it confused a machine's id with its node id in two places.
- **Wrong guess.** The first two barrier scenarios passed with their rule removed. The node that knows the generation also holds
  the `Rejoin` entry, so the barrier was beyond the reader's log, and the reader refused for that reason. The scenarios now
  deliver a late append with that entry.

## Recorded seeds

Replacements occur only in seeds that end in 8, which no earlier regression seed does. With generations and the `unknown`
phase added, 16 of the 17 recorded seeds kept their event count and duration; 927811 did not. By commit 8ff4e78, which also
includes changes to snapshots and their random limits, none did. The three recorded bugs that had no scenario therefore got
one each in `SeedRegressionTest`, with a mutation that restores the bug.

## A wiped node's phase

An empty disk looks like a new cluster, so a wiped node reported `legacy` long after the handoff. Reporting `sealing` would
have kept the five known values, but is as false. Waiting until the node is `current` would keep it from forwarding writes
during a long download. It now reports `unknown` until it has applied the fence, or heard from a lease holder that commits with
a current majority. Any lease holder is not enough: a deposed one also sends heartbeats.
