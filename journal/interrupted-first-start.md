# A later `cluster up` repeated an interrupted first one

Found by a model that tested the operator's tools.

**How it showed.** After Ctrl-C on the first `cluster up`, the nodes served. A later `up` stopped all of them if one could not start, and
otherwise reset `max-memory`.

**Cause.** The file `initializing` remained, and made every `up` treat the cluster as new.

**Fix.** A failed `up` stops no node if any ran before it. It sets `max-memory` only in a restored cluster that still has the backup's
limit, which the file now records. It runs the remaining migration steps only if `--phase` asks for them again or no memory is stored.

**Test.** `ProcessTrackingTest.startAfterAnInterruptedFirstStartKeepsNodesAndSettings`.

**Cost.** None.
