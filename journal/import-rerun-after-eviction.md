# A late rerun of an import revived memories

Found by a model that fixed [reruns](import-rerun.md).

**Symptom.** Once the cluster had evicted the results of the last window, a rerun stored its lines again, over later forgets and, with
`--overwrite`, later updates.

**Cause.** On `REQUEST_ID_EXPIRED`, the importer sent the write under a new id. It had discarded the outcomes that the first run had seen.

**Fix.** The checkpoint records that a window is complete, and after a failure the outcome of each line. A rerun after `MEMORY_FULL` or a bad line is
therefore exact at any age. For a line without an outcome, nothing tells a forgotten memory from one that was never stored. The rerun
fails, and `--unknown-outcome` takes the operator's decision. Deleting the checkpoint was no remedy, because it revives the lines of all windows.

**Tests.** `TransferTest.rerunAfterEvictionRepeatsNoWrite`; the late reruns of `ImportRerunTest`.

**Cost.** A second fsync for each window. Not measured. A late rerun after a kill can need the option.
