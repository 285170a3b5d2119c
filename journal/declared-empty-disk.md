# A declared empty disk was refused by a restored cluster after a restart

Noted by the model that built the restore, and again by one that read the code for facts that recovery does not store.

**Symptom.** An empty node of a restored cluster was declared current and restarted before its download ended. It then claimed to
be initialized without a backup, so the nodes with the data refused it.

**Cause.** Only the status `stale` at the process's start told a lost disk from a formatted one.

**Fix.** A disk with an empty log also accepts any origin if it has a disk generation of its own. The declaration stores one, and
formatting does not.

**Test.** `RestoreTest.emptyDiskThatIsDeclaredCurrentAndRestartsJoinsTheRestoredHistory`. The fix has no cost.
