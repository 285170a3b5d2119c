# A restore elected no leader after machine replacements

Found by a model that tested the operator's tools.

**How it showed.** After a majority of the machines had been replaced, a restore by the runbook left their nodes `stale`. With one
replacement that the peers' files did not list yet, that node never joined.

**Cause.** `init-node` recorded generation 0, so a node with a higher one in its configuration took the disk for an earlier machine's. The
restore also discards the logs from which peers knew the new address, and only the node with the higher id kept a connection that it dialed.

**Fix.** `init-node` records the configuration's generations. The second case remains: the runbook now says to give every node
the latest `nodes` list first.

**Test.** `NodeInitializationTest.replacementMachinesFormANewCluster`. The test after it shows the second case, and is expected to fail.

**Cost.** None.
