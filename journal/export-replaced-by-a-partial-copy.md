# A partial copy replaced its source's export

Found by a model that tested the connectors.

**Symptom.** A new cluster imported 104 of an export's 300 memories. Its own export then replaced that file without `--overwrite`.

**Cause.** [Equal versions and times](export-of-another-cluster.md) counted as proof of a common origin. New clusters count versions from the same
start, so an import often reproduces them.

**Fix.** An export records its cluster ids in an extended attribute, and a file that names another id for any cluster is kept. The first version accepted one id in
common, so a fleet with one restored cluster still replaced the file, as a model that tested the fix found (`ExportClusterIdsTest`).

**Rejected on paper.** A field in the lines fails the imports of earlier releases. An import that avoids the file's versions still leaves them
if it is interrupted.

**Test.** `ExistingFileTest.exportKeepsAnotherClustersExportWhoseVersionsAnImportHasReproduced`.

**Cost.** One status request for each cluster. A restored cluster needs `--overwrite` once.

## Files without the attribute

A copy loses the attribute, and the comparison of versions then still replaced it. `cp` onto the cluster's own export kept the wrong attribute.
No line can prove its origin, because an import can reproduce every field. So the comparison is removed, a second attribute holds the content's hash, and
a file without both is kept. `ExistingFileTest.exportKeepsACopyWhoseLinesItPartlyHolds` shows both cases.

A daily export to a file of an earlier release needs `--overwrite` once, and always on a file system without extended attributes. Both files are
read once more. An export whose memories were all reindexed or imported again no longer needs the option.
