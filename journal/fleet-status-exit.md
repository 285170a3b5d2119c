# `fleet status` succeeded while a cluster was down

Found by a model that tested monitoring.

**How it showed.** A script that relied on the exit status missed the outage of a whole cluster.

**Cause.** The command failed only if no node of the fleet answered.

**Fix.** It prints its report, and then fails with the names of the clusters in which no node accepts writes.

**Test.** `FleetCommandTest.aFailedClusterStopsTheMigrationButNotTheOtherClusters`.

**Cost.** A script that reads the report during an outage or an election must accept exit status 1.
