# A witness that another user could write was trusted

Found by a model that reviewed the documented contracts.

**Symptom.** After a reboot, any local user could create the witness directory in `/dev/shm` first, and then replace the witness
or the clock anchor in it. A forged witness makes an old disk `current`.

**Cause.** Only the type of the file system was checked.

**Fix.** The witness, the anchor and each directory between them and the mount point must belong to the node's user or root, and
must not be writable by others unless they are sticky. The check follows the creation, because an earlier one would leave a race.
A failed check stops the start; an anchor that fails it is discarded.

**Tests.** `LocalDiskStorageTest.witnessThatAnotherUserCouldWriteIsRefused` and `witnessDirectoryOfAnotherUserIsRefused`.

**Cost.** A group-writable `witness_dir` is refused. Another user can still prevent a start by taking the default name.
