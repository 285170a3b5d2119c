# An interrupted restore could not be repeated

Found by a model that tested the operator's tools.

**How it showed.** After Ctrl-C, `init-node --restore` said that the directory holds a node's data, and `cluster up --restore` that
`options.json` is missing. With a `witness_dir` that lacks the cluster id, the runbook failed on the old witness.

**Cause.** Partial files could not be told from a node's data, and the runbook assumed the default directory.

**Fix.** Both commands create a marker first and delete it last; a repeat deletes the files of a marked attempt. `init-node` never does
so once the directory has a WAL. The runbook removes the old witness.

**Test.** `InterruptedRestoreTest`.

**Cost.** The witness directory of an interrupted `cluster up` remains until the next reboot.

**A remaining window.** A model that tested the operator's tools interrupted a restore between its first WAL file and `wal.manifest`,
after the marker's deletion. The marker now outlasts the WAL's creation, and a repeat also replaces the first attempt's witness.
`NodeCoreRestartTest.formattingCanBeRepeatedAfterACrashAtEveryOperation` crashes at each disk operation.
