# The MCP server used another cluster at its directory's ports

Found by a model that tested the connectors.

**Symptom.** With the cluster of `--dir` stopped and another on its ports, the server returned, wrote and deleted the other's memories.

**Cause.** It compared the cluster id only at its start. The client takes [a new id at the known addresses](client-at-a-reused-address.md) for a restore.

**Fix.** The client asks its caller about each new id, and the server accepts only those in the directory's current configurations, so it still follows a restore.
With `--address`, or a fleet file of separate machines, nothing records the id, and only tokens or TLS tell the clusters apart.

**Failed attempt.** The first version refused every cluster if the configurations belonged to another user, as a model that tested the fix found. Such a
user now gets no check.

**Test.** `McpServerTest.refusesAClusterWhoseIdIsNotInItsDirectory`. **Cost.** The configurations are read for each new id.
