# `cluster down` succeeded while nodes ran

Found by a model that tested hosts and file systems. The faults of `token revoke` and `bench` were found by reading.

**How it showed.** Nodes that were started through a link counted as stopped once the link was removed. So did a node whose process id
could not be written to a full disk. `cluster down` and `token revoke` then skipped them and exited with 0. SIGTERM during the start of
`bench` left its nodes running.

**Cause.** A node was only the recorded process, and only while its start path existed. `bench` added its shutdown hook after the start.

**Fix.** The recorded process is also recognized by its working directory. If it is not the node, all JVMs are searched for one that runs
a node with that configuration. A process whose id cannot be recorded is killed. The hook of `bench` exists before the start, and waits
for it. Resolving links in the start path was rejected, because `cluster.json` and the command line must name paths under `--dir`.

**Test.** `ProcessTrackingTest.downStopsNodesWithoutAStartPathOrARecordedProcessId`.

**Cost.** Each check of a stopped node reads one file of every process in `/proc`.
