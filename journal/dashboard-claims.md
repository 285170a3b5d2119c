# The dashboard showed states that were not true

Found by a model that used the dashboard during faults.

**How it showed.** It showed "accepts writes" beside a lost quorum, plotted refusals as traffic, drew a line across an outage, and
suggested a command without `--endpoint` or `migrate check`.

**Cause.** The headline used only `leader`. The rates came from the latency histogram, which counts every answer, and any two
consecutive readings were joined.

**Fix.** The headline names a lost quorum or a full memory. Errors have their own line; the lines of recalls and writes
still include refused requests. A failed poll, or 4 s without one, leaves a gap. The command names the page's node, and checks the digests before a handoff.

**Test.** `dashboard.test.mjs`, which `MonitoringTest` runs.

**Cost.** One counter increment for each failed request.
