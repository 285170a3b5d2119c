# A return to c1a6d1b dropped the writes made since the upgrade

Found by a model that tested upgrades.

**How it showed.** c1a6d1b started on directories that this build had written, and reported current disks and equal digests. Every
write after the last snapshot was absent, and forgotten memories were back. Its next snapshot made that permanent.

**Cause.** Log commands got version 4, but no version that c1a6d1b checks at start had changed. It skips an unknown command as malformed.

**Fix.** WAL batches have version 2, and version 1 is still read. Each start writes a batch before any entry, and the version is under the
batch's hash, so no crash leaves a new command in a WAL that c1a6d1b accepts. It now exits with `has format version 2`; a comparison
of hashes showed no changed data file or witness. Snapshots and backups hold no commands and keep their formats: c1a6d1b restored a backup
from before the upgrade and one from after it, each with its memories.

This build had the same mistake towards its successors, and now halts at a committed command of a later version. No client can cause that:
`Command.encode` is the only writer of the version byte, and it is constant, 2 in f513f7e and 3 in c1a6d1b. Only a bit that flipped in
that byte between nodes of those releases could. Other malformed commands are still skipped. Settings, expiry entries and snapshots already
refused an unknown version.

**Test.** `WalFormatVersionTest`, which also crashes the first start on a version 1 WAL at every file operation, and
`NodeCoreRestartTest.commandOfALaterVersionHaltsTheNodeAtEveryStart`.

**Cost.** After one start of this build, a return to c1a6d1b needs a restore, even if no client wrote.
