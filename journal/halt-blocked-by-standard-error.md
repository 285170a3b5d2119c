# A halting node hung on its standard error

Found by a model that examined the bound on answer times.

**Symptom.** With a full pipe as its standard error, a node that had to halt, or whose start had failed, kept running.

**Cause.** It printed the reason on the thread that was to end the process.

**Fix.** Another thread prints it, and the process ends after at most 2 s of waiting for that thread.

**Test.** `BlockedStandardErrorTest`, for a replaced machine and a port in use.

**Cost.** If standard error is blocked, the reason can be lost. The exit status remains.
