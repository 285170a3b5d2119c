# An import dropped or changed memories with expiry times

Found by a model that tested the connectors.

| Symptom, with exit status 0 | Cause | Fix |
|---|---|---|
| A live memory was dropped if the importer's clock was ahead | The local clock decided | A line is skipped only if the status's `clock.time_ms` has passed its time too |
| A time in seconds was dropped, and one in microseconds changed | The parser clamped it | It is refused by line, as in the API |
| With `--overwrite`, an earlier line stayed for ever if the last had expired | The last line was skipped | It deletes the memory |

A node without a clock anchor stated its own wall clock as `time_ms`, as a model that read the fix found. Beside an importer with the same wrong clock, live
lines would again have been skipped. It now states null, and the import writes every line (`ClockStepTest.nodeWithoutAnAnchorStatesNoTime`).

The parser now also accepts `86400000.0`, as pandas writes it.

**Test.** `ImportCommandTest`.

**Cost.** A file with an `expires_at_ms` before September 2001 is refused.
