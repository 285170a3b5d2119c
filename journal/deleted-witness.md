# A running node did not notice that its witness was deleted

Found by a model that tested unusual environments.

**Symptom.** After `/dev/shm` was cleaned, as systemd's `RemoveIPC` does at a logout, a plain restart left the node `unverified`.
With a bare majority running, that ended the quorum.

**Cause.** The node kept writing to the unlinked file.

**Fix.** Once a second, the WAL thread checks the name, and if necessary creates, locks and writes the file again. That is safe,
because the process knows its last fsynced batch. A check at each batch would miss an idle node.

**Test.** `LocalDiskStorageTest.runningNodeRestoresItsDeletedWitness`.

**Cost.** One directory listing a second. A node that stops within that second is still `unverified`.
