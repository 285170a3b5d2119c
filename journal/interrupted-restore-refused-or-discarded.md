# An interrupted `cluster up --restore` was refused, or replaced by an empty cluster

Found by a model that tested the operator's tools.

**Symptom.** After an interrupt while the nodes started, the same command failed with "--restore needs a new cluster". After one during the copy,
`cluster up` without `--restore` deleted the partial files and served an empty cluster, without a warning.

**Cause.** Nothing in the directory recorded that a restore was under way.

**Fix.** `restoring.json` names the backup until the cluster has served once. With it, a repeat for that backup continues, and the creation of an
empty cluster is refused.

The first version of this fix let a repeat with an added `--tokens` or `--tls` serve without them, with only a warning. A model that tested the fix
found that. Such a repeat is refused, as for any existing cluster.

**Test.** `BackupCommandTest`, which constructs both states before its restore.

**Cost.** To give up a failed restore for an empty cluster, delete that file, as the error says.

## The marker outlived the restore

Suspected by a model that read the fix, and then shown on three processes. The nodes of an interrupted command keep running and serve, but only a
completed `cluster up` deletes `restoring.json`. After a forget and `cluster down`, a restore of the same backup exited with 0, and the memory was missing.

A repeat now starts the nodes, and succeeds only if all report `restore.unchanged`. Discarding the files instead would lose acknowledged writes, and refusing
every repeat after a node has run would bring back the first symptom. The test is `BackupCommandTest.repeatOfAnInterruptedRestoreFailsAfterAWrite`.

A node that has loaded a later snapshot cannot tell whether it includes a write, so the repeat then fails too. The refused command leaves the cluster running.
