# Distinguishing a torn tail from damage and from an old disk

## Problem

At start, a node must decide whether its files hold everything that it acknowledged. Taking damage for a torn tail loses
acknowledged writes silently. Taking a torn tail for damage makes all five nodes stale after one power loss. The choices
below are reasoned, except where a test is named.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| How does a batch name the last fsynced record? | One batch per fsync, so the link of the hash chain is that name, and only one batch can be torn. | Several batches per fsync need a second field, and a cut must erase the valid batches behind a torn one. |
| Where does the WAL start? | `wal.manifest`, replaced before segments are released. | The lowest file number cannot show that the first segment, with the only record of a vote, is missing. |
| Can old bytes pass for a later batch? | Each process has a random writer id, which the hash covers and the manifest names. | Zeroing recycled segments doubles the writes. Sequence numbers alone let a client store a forged header, which would look like damage on every node. |
| What if the next segment is not ready? | The current file grows. | Waiting, or creating it inline, puts a directory sync on the commit path. |
| Batch alignment | 512 bytes, written as whole pages. | 4 KiB multiplies the WAL of a lightly loaded node by eight. Without alignment, a write changes a sector that holds fsynced data. |
| What survives damage? | Nothing is used; the first and the latest set of files are kept. | With one set, a second fault during catch-up would replace the only copy of the original data. |

Three steps of recovery are easy to omit:

- It writes the last batch again before its fsync. After a failed fsync, Linux keeps the pages readable but clean, so a
  restart without a reboot would otherwise build on a batch that is not on the disk.
- It syncs the directory first. A killed process may have renamed a manifest without that sync; deleting the old parts and
  then losing power would leave the old manifest without its files.
- It moves `wal.manifest` to the quarantine first, and durably. Otherwise a power loss can leave a valid prefix of the WAL,
  which would be `unverified` instead of `stale`.

## Bugs found

- The replica may commit a download and not load it, because its log has caught up meanwhile. The store had deleted the
  parts that the engine's next snapshot would retain. Found by reading the caller. The first fix kept every snapshot's
  predecessor on disk, which `SnapshotTransferTest` caught.
- A snapshot that the engine rejected counted as damage. A changed dimension in the configuration would have quarantined
  the data of all nodes. Content with valid checksums that cannot be loaded now stops the node.
- An installed snapshot left no WAL record, so losing its manifest before the next append went undetected. The replica
  now records the restart of its log.
- A damaged witness that was longer than a valid one stayed damaged after being overwritten.

## Can the tests fail?

Twelve rules were removed one at a time, in a one-off check by class substitution: the fsyncs of the WAL, of parts and of
manifests; four directory syncs; the rewrite of the last batch; the order of the quarantine; the search for a later batch;
the manifest's fsynced batch; and the witness's hash. The tests caught ten. They missed the first directory sync, which
needs a power loss early in the recovery from a process crash, and the order of the quarantine, which a missing snapshot
masked. `StorageCrashTest` now has a test for each, and catches both.
