# The rerun of an import from a pipe revived memories

Found by a model that tested the connectors.

**Cause.** A [checkpoint](import-rerun.md) was named for the whole content and kept beside the file. A pipe and a file in a read-only directory had none.

**Fix.** Those keep it in the user's state directory. A pipe's is named for its first line, and holds the length and checksum of what was read. The rerun
spools that many bytes and resumes only if they match. Spooling the whole input was rejected, because the lines of a slow producer must not wait for its end.
The interrupted window is now sent whole: a pipe's pauses would have split it, and the order is checked only within a window.

**Tests.** `ImportCommandTest.rerunFromAPipeRevivesNothing` and `pipeWithOtherLinesDoesNotResume`. A read-only directory has no test.

**Cost.** One fsync for each window of a pipe. A rerun needs temporary space for the bytes read before, and writes nothing until they have arrived. Not measured.
