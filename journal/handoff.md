# Stopping the old lease holder

## Problem

Write ownership must pass from the lease layer to Raft while the lease holder may be paused, with its lease still valid
and its clock stopped. One write that it accepts after the switch forks the history.

## Options

The counts are from a message-level model of the protocol that preceded the code. "Reasoned" means that nothing was built.

| Question | Option | Result |
|---|---|---|
| What stops the holder? | Wait for the lease to expire | Rejected, reasoned. A suspended VM's clock can stop, and each handoff would cost a lease period. |
| | Tell the holder | Rejected, reasoned. The holder may be the node that is paused. |
| | No seal | 1,302 of 2,500 model runs failed. |
| | Seal two of five nodes | 41 of 2,500 runs failed. |
| | **Seal a quorum durably**, as Delos and BookKeeper do | 0 of 800,000 runs failed. |
| How does data move? | Dual writes to a second store | Rejected, reasoned: 40 GB a node, and two answers. |
| | Stop and convert | Rejected, reasoned: an outage. |
| | **It stays**: one state machine, one index sequence | The cost is independent of the data size. |
| Can it be undone? | After the switch, as in Kafka's migration | Rejected: it needs legacy writes after the fence. |
| | **Only before `HandoffIntent`** | |
| Who acknowledges a legacy write? | The holder alone | Rejected, reasoned: a crash loses it, and the seal would need all five nodes. |
| | **A quorum** | |
| Which Raft? | Ratis, SOFAJRaft, MicroRaft | Rejected, reasoned: the fence and disk statuses change how entries are accepted and quorums are counted. |
| | **Our own core**, shared with the legacy layer | |

## Wrong guesses

The first draft looked complete. The model and two reviews of it showed that it was not:

- A copy for a second fence, or from a deposed leader, could overwrite entries under a first fence that later committed.
- A fetch could truncate before it had the replacement, outlive its round, or read from a replaced disk.
- Sealing on an uncommitted intent stopped writes for good if that entry was then truncated.
- Two nodes that got the fence inside a snapshot were never sealed, and gave the resumed holder a quorum.
- A sealed holder redirected a write that the fence then included.

## Choices made in the implementation

- **A follower checks the seal and the legacy prefix in memory, not on disk, before it accepts `Fence`.** The model asks
  for both to be durable. With one ordered WAL, whatever makes `Fence` durable makes the earlier records durable too, and
  the acknowledgement waits for that fsync. Waiting would add a round trip to the write gap for the two nodes whose seals
  came last.
- **A copy is pulled.** The follower answers a `Fence` that it cannot accept with the index from which it needs legacy
  entries. Pushing a copy to every follower would add messages for the common case in which they have everything.
- **The fence does not raise the legacy commit index**, and no snapshot is taken between the last legacy commit and the
  fence. Otherwise a `Rejoin` that only the fence commits could reach a wiped, unsealed node as "committed", and make it
  current without its seal. Reasoned while writing the code.
- **Dropped: learning the commit index from read barrier replies.** It would save a follower part of a round trip, but
  it has the same flaw, and lets a node apply its `Rejoin` without having seen the epoch that committed it.
- **A forwarded write names its epoch, and the leader takes each forward once.** Without both, a refusal for one
  delivery could be followed by the append of a duplicate, and "refused" would no longer mean "never commits".

## The same leader before and after

The protocol took 8 to 15 ms under load, but clients saw 20 to 46 ms: the layers have different leaders, so every held write was
redirected, to a node whose write path was cold. A node that receives the handoff command now first asks Raft's leader to resign
in favour of the lease holder, which no client notices in `shadow`, and submits the command 100 ms later whatever the result.

In alternating runs at 280,000 requests/s on 8 cores, the write gap was 12.6, 12.5 and 13.4 ms, against 20.9, 19.1 and 29.2 ms on 881ff2f.

Two alternatives were rejected (reasoned). One leader for both layers during all of `shadow` lets one failure remove both. Making
the transfer a step of the protocol would let a paused lease holder delay the handoff.
