# Export and import did not compare the id of a starting cluster

Found by a model that tested the connectors.

**Symptom.** While one cluster of a fleet started from an older backup, `export` replaced a file of 1,000 lines by 550. The rerun of an import beside a
recreated cluster stored 3,000 of 4,000 lines. Both exited with 0. Separately, a second export failed if `cluster_name` had a comma, `=` or a non-ASCII letter,
or if metadata had a number of over 1,000 digits.

**Cause.** The ids were fetched once, and a cluster that did not answer was exempt from the comparison, while the data requests waited for it.
The attribute joined unescaped names, and the parser of the old file had Jackson's default limit.

**Fix.** A file or checkpoint records the id of exactly the clusters that it uses, under each one's first slot. Each recorded id must be confirmed, for which
the command waits 10 s and then fails. An export compares them again before the rename. A failed cluster that the command does not use is not asked.

**Tests.** `ExportClusterIdsTest.clusterThatIsStartingIsComparedOnceItAnswers`, `ImportRerunTest.rerunComparesAClusterThatIsStarting` and
`ExistingFileTest.exportReplacesItsPredecessorWithALongNumber`. `oneRestoredClusterMakesAFleetAnother` no longer accepts a missing id, which was the bug.

**Cost.** Two more status requests for each cluster of an export that replaces a file.
