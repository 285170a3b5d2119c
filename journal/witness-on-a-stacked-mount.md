# The tmpfs check read a hidden mount

Found by a model that tested unusual environments.

**Symptom.** With a disk mounted over `/dev/shm`, nodes started with a witness that survives a reboot. An old copy of that disk
then counted as `current`, and an acknowledged write was lost.

**Cause.** `Files.getFileStore` returns the first entry of `/proc/mounts` for a mount point, which is the lowest one.

**Fix.** `WitnessDirectory` looks up the directory's device number in `/proc/self/mountinfo`. A device without an entry is refused.

**Test.** `WitnessDirectoryTest` has a table of stacked mounts. It tests the new lookup, so it could not run before the fix; the
failure was shown on real nodes in a mount namespace. The fix has no cost.
