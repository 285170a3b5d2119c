# Noticing an old disk

## Problem

A node can return with an empty, corrupt or old disk. An old copy passes every checksum, but has forgotten votes, seals
and acknowledgements. If it counts in a quorum, an acknowledged write can disappear.

## Options

Results are from the message-level model that preceded the code.

| Option | Result |
|---|---|
| A disk id, as in Kafka | Notices an empty disk, but an old copy has the right id. |
| Treat every restart as data loss | Safe, but the cluster never returns from a power cut. |
| Require all five nodes after a reboot | Safe with two undetectable old disks in 100,000 runs. One dead machine blocks the restart. |
| **A witness on tmpfs; quorums of four after a reboot** | No failure in 800,000 runs with one undetectable old disk at a time. Restarts by itself with one machine dead. |

## Wrong guesses

Each of these had a failing schedule, and each is now a scenario test.

- A witness with only a sequence number accepted a long copy from before a wipe. It holds a chained hash.
- A second restart during catch-up made a wiped node look current. The status is durable.
- A grant, vote or seal still counted after its sender had lost its disk and rejoined. A second round confirms it.
- A restored node led the same term twice. A vote names the candidate's incarnation.
- Two old disks, one after the other, completed one quorum of four. An unverified acknowledgement counts only from its
  `Rejoin`, and never in a read barrier.
- Withholding only the votes of unverified nodes was too little: a deposed leader committed their `Rejoin` entries with
  no election. They now act as stale while anyone can catch them up.

## Found while writing the code

"The leader appends `Rejoin` unless its log has it" can wait for ever: the node may receive that entry inside a snapshot,
and so never apply it, while the leader still retains it. The request now carries the node's applied index, and only an
entry above it counts as a duplicate. Migration commands use the same path.

Installing a snapshot first restarted the log without a WAL record. A node that acknowledged the snapshot's position and
then lost the snapshot would have replayed its short old WAL and stayed current. A review of the storage code found this.
The restart is now recorded, so recovery sees the gap.
