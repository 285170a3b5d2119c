# A running client took a new cluster for a restore

Found by a model that tested the MCP server.

**Symptom.** After its cluster had stopped and an unrelated one had started at the same ports, a client read and wrote the other's memories.

**Cause.** [A new id at the known addresses](client-at-a-reused-address.md) counted as a restore. Nothing that a node stated could prove one.

**Fix.** A restore writes the id from the backup's header to `restored-from.txt`, and `CLUSTER INFO` states it. Both clients keep the ids and sources
of the clusters that they have admitted, and a new id must share one. That covers a second restore of one backup, and a return to the original.

**Rejected on paper.** The consensus state knows only that a backup was restored, not whose. Adding the id there would change the snapshot and peer formats.

**Tests.** `AddressChangeTest.refusesAnUnrelatedClusterAtAllAddresses` and `test_unrelated_cluster_at_the_same_addresses_gets_no_request`. `FleetRestoreTest`
follows a real restore. The two scripted restores now state their source.

**Cost.** Clients and MCP servers need a restart after their cluster is created again without a backup. A node that lost its disk after the restore
states no source, and is admitted once another node has.

**Limits.** A cluster of a fleet that a client has never contacted has no known id, so the client takes what a new client would. If the fleet file
lacks the replacement of most of a cluster's machines, a new client refuses that cluster until the file is updated: it looks like another cluster at a reused address.
A model that tested the clients reproduced that with both clients after two replacements of three, where those of c1a6d1b succeed. It stays open
(`AddressChangeTest.newClientReachesAClusterWhoseMajorityIsMissingFromTheFleetFile`, expected to fail). Counting the caller's seeds as known addresses was rejected on paper:
it does not help a client with one address, and seeds can be outdated too, so it would trade this outage for writes to another cluster. A fix needs the nodes to state the ids of the fleet's other clusters.

**A restore by c1a6d1b** wrote no `restored-from.txt`. A model that tested upgrades restored the same backup again with this build, and a running Python client refused the
result until its restart. It stays open (`followsASecondRestoreOfABackupThatAnEarlierReleaseRestored`, expected to fail, with scripted replies). The client cannot tell this case from
the restore of an unrelated backup, so a fix needs a further field in `CLUSTER INFO`, such as the backup's id, and the test's replies would then need it too. That was not attempted.

**Changed test.** `BackupCommandTest` required that no restored file holds the source's cluster id. It now requires that exactly the three
`restored-from.txt` files do.
