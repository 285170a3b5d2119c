# An export replaced another cluster's export

Found by a model that read the docs.

**Symptom.** Without `--overwrite`, `export` replaced the export of another cluster that had the same namespace names.

**Cause.** One shared name counted as proof of a common origin.

**Fix.** `ExportOrigin` compares versions and times of the file's memories with the stored ones. A cluster id in the file was
rejected: existing exports lack it, and earlier releases refuse unknown fields. A cluster that imported the file under exactly
the same versions cannot be told from its source, so [extended attributes](export-replaced-by-a-partial-copy.md) later replaced this check.

**Test.** `ExistingFileTest.exportKeepsAnotherClustersExportOfTheSameNamespace`.

**Cost.** One get for each line up to the first unchanged memory. `--overwrite` is needed once if all of the file's memories have
been forgotten, imported again or reindexed.
