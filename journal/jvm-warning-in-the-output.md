# A JVM warning became the first line of an export

Found by a model that tested the connectors.

With a `/tmp` that two containers share, the JVM printed a warning on standard output, before the JSON of `export`, `recall --json`
and `mcp`. The launcher now sends the JVM's log to standard error. `LauncherTest.jvmWarningsGoToStandardError` shows it. The fix has no cost.
