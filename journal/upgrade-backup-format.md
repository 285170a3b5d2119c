# The backup before an upgrade could not be restored by the old release

Found by a model that tested the operator's tools.

**How it showed.** f513f7e refused a backup of its own nodes if the new command had taken it. `cluster restart` across the two builds
converted one node, and then waited for 5 minutes.

**Cause.** The command always wrote version 2 of the header, and no status told which message format a node uses.

**Fix.** A header is written in version 1 whenever that suffices. The status has `message_format_version`, and `cluster restart`
refuses before it stops a node if that is absent or differs.

**Test.** `ReleaseFixtureTest` rewrites each release's backup byte for byte. `RollingRestartTest` covers the refusal.

**Cost.** None.
