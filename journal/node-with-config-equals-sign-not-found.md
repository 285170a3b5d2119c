# `cluster down` missed a node that was started with `--config=FILE`

Found by a model that tested the operator's tools.

**Symptom.** `cluster status` showed the serving node as stopped, and `cluster down` reported success while it ran.

**Cause.** The search of the processes recognized only the two arguments `--config FILE`.

**Fix.** It splits `--config=FILE` first.

**Test.** `ProcessTrackingTest.findsANodeWhoseConfigOptionHasAnEqualsSign`.

**Cost.** None.
