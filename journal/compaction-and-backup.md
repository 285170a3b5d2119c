# Erasing forgotten text, and backups

All choices here are reasoned, and then tested; none was measured against another.

## Problem

Forgotten text stayed in the last WAL segment, in the tails of recycled segments, in retained snapshot parts and in the
quarantine. On an idle cluster it stayed for ever.

## Options

| Option | Verdict |
|---|---|
| Overwrite the text where it is | Needs an index from memories to file offsets, and breaks the WAL's hash chain and the parts' checksums. |
| Encrypt each memory and delete its key | The keys then have the same problem, and every write pays. |
| Snapshot, then rewrite the log above it to a new segment | At 20 GB that suffix is tens of MB, written on the commit path. |
| Switch segments first, then snapshot, then delete | Chosen: no entry is rewritten. |

The ordinary release rule compares each segment's highest index with the snapshot's. A former leader's truncated entries can
have higher indexes than an idle cluster ever reaches, so compaction deletes by segment number instead.

The interval is 24 hours because a compaction rewrites the whole state: 20 GB a day, against about 11 GB of log a day at mean
load. Its time is stored, since otherwise daily restarts would postpone it for ever.

## What failed

- The first version took a snapshot of a node that had applied nothing. About 4% of the simulator's seeds failed on it.
- A backup was first a compaction followed by a copy. A compaction waits until the node's log is applied, which never happens
  without a quorum, just when a backup matters most. A backup now only asks for a full snapshot.
- Writing the WAL fuzzer showed that replay trusted entry sizes behind a valid hash, so that a size of 0 never ended its
  loop. Replay now validates entries as the peer codec does.

## Backup format

A backup is the snapshot's transfer stream behind a header, so one parser verifies peers' snapshots and backups. It travels over
HTTP: letting the node write to a path would give an operator's token access to its file system, and leave the copy on the
machine that it should outlive.
