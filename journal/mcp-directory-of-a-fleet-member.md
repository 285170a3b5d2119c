# `mcp --dir` of one fleet member refused the other clusters

**Found by** a model that tested the fixes of the connectors. It is a regression of 2e98c38a.

**How it showed.** With `--dir FLEET/c1`, every call for a namespace of c2 timed out.

**Cause.** The new check of cluster ids accepted only the directory's own cluster, although a client of a member uses the whole fleet.

**Fix.** For a member of a local fleet, the ids of that fleet are accepted.

**Test.** `FleetCommandTest.directoryOfOneMemberAcceptsTheOtherClustersOfItsFleet`.

**Cost.** None.
