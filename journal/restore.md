# Restores: lost indexes and wrong files

## The problems

Both were reproduced on three processes of f513f7e.

- **Reused indexes.** A backup had index 3, and a memory was then rewritten as version 5. After the restore, another rewrite
  got version 5 again, an update with the lost `if_version` 5 succeeded, and so did a recall with `min_index` 5.
- **Different files.** Two nodes were restored from the backup of index 3, and the third from that of index 6. All three were
  `current` under one leader, and a linearizable recall on the third returned the other backup's text.

A backup also recorded neither its cluster's name nor its slots.

## Where the jump lives

| Option | Result |
|---|---|
| Raise the log position in the restored snapshot | Needs no protocol change, but every `init-node` must compute the same number alone, so two restores of a file get the same one. A slot move cannot use it. |
| Derive it from the new cluster id | The id is older than the restore, and may be written by hand. Restores are not ordered. |
| **A log entry that changes an offset** | Chosen. The first leader decides once, and logs stay consecutive. |

The entry precedes the leader's start entry. After it, the start entry would have taken the first lost index. For the same
reason a restore from `shadow` clears `RaftEnabled`: Raft could otherwise commit a fence before any lease holder exists.

A jump in a running history, which a slot move needs, broke three assumptions on paper:

- The write router took a higher client epoch as proof that its appended writes could no longer commit, and proposed them
  again. It now uses the epoch without offsets.
- Lag was a difference of client indexes in the S3 check, the metric, `fleet status` and the dashboard. Peers now report both.
- The fence's client numbers were computed from its position. They now use the offsets of that moment.

Three places were too narrow: a record's version had 48 bits, a request id's epoch 32, and the benchmark's key state 37. The
last now completes its 37 bits from the namespace's highest index, which keeps one atomic long for each key.

## How far to jump

The lost history is unknown, and an earlier restore of the same backup is one too. 2^53 is 9.0 * 10^15.

| Option | Result |
|---|---|
| A fixed distance | Two restores share every index. |
| Random | Probably disjoint with any clock, but half of the second restores are lower. The first one's `min_index` then looks like lag. |
| The clock alone | Ordered, but a clock that is reset to one value at each boot repeats indexes, and one far ahead uses up the range. |
| **The clock, plus 0.5 s at random; wide and random if the clock is implausible** | Chosen. |

2,000 indexes per millisecond are ten times the best measured write rate, and reach 2^52 in 2091. Seconds would have kept
epochs within 32 bits, but a script can transfer leadership faster than that. The random jump takes a fixed share of what is
left, so 500 restores in a chain with a clock at 1970 still fit. The remaining weakness is inherent: more randomness for a
plausible clock would reorder restores that are seconds apart.

Lost ranges are in the snapshot's metadata, not in the engine, because the barrier must refuse before it waits. The refusal has
its own code, since a program recovers by dropping its index. Released clients report an unknown code as `INVALID_ARGUMENT`.

## Nodes of different origins

The peer handshake would have been free of cost for each message, but it happens before the data is loaded, an empty disk
learns its origin later, and the simulator does not run it. So the envelope has it: 1 byte, or 17 in a restored cluster.

An empty disk must accept any origin, and a formatted one none but its own. They are told apart by the status at start and
the [disk generation](declared-empty-disk.md).

Discarding messages was not enough: a `min_index` recall needs no peer, so the refused node would still have served its own
file. It now answers nothing until it has applied an entry.

A released backup is checked by the slots of its namespaces. That cannot show that a backup lacks some of the cluster's slots.
A statistical test could, but hash tags skew the slots, and a false refusal would block a disaster recovery.

## Results

The steps above now give `VERSION_MISMATCH` and `INDEX_LOST`, and the third node serves nothing and is named by all three. The
documented restore of one cluster was run on a fleet of six processes from `fleet configure`, and `steady` then had 0 wrong of
900,925 answers on that fleet. The simulator's first 1,200 seeds with restores pass, and its 16 mutations are caught. Its first
runs found only faults of the harness: scripted prefixes that need the legacy phase, and a clock invariant that blamed the
restored cluster for its backup's timestamps.

## Why two restores at one clock reading can share indexes

Two restores of one file at one clock reading have equal inputs and cannot reach each other, so only chance can separate them. If
the first index is drawn from R values and each history has n entries, they overlap with a probability of about 2n / R. No
distribution avoids a probability of about n / R. Indexes stay below 2^53, so it is never zero.

R could be larger than its 10^6, but not without a loss. A restore that follows another by t seconds is certain to continue above
it only if R + n is at most 2,000,000 t, and that rate already uses the range up by 2091.

| R | Overlap at one clock reading, n = 10^6 | Right clocks order two restores that are apart by |
|---|---|---|
| 10^6, as now | Certain | 1 s |
| 10^9 | 0.2% | 8 minutes |
| 10^12 | 0.0002% | 6 days |

A second attempt within minutes is ordinary, and its lost indexes must get `INDEX_LOST`. Equal readings need two clusters that
elect their first leaders at the same time, or a clock that is reset to one plausible value. So R stays. A complete fix needs the
history's identity beside every `if_version` and `min_index`, which released clients do not send.
