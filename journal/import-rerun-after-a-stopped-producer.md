# The rerun of a piped import revived memories after its producer had stopped

Found by a model that tested the [fix for pipes](import-rerun-from-a-pipe.md).

**Symptom.** At Ctrl-C on `producer | import -`, the producer ended first in 2 of 4 attempts. The rerun then started at line 1 and restored
forgotten memories. So did a rerun with a corrected bad line, and one after another pipe with the same first line.

**Cause.** The end of the input deleted the checkpoint. Its checksum covered the read buffer, and so lines that were never sent. A pipe that did
not match it took over its file.

**Fix.** A pipe's checkpoint has a hash of each line and outlasts the input's end. Only sent lines are compared. Each run writes its own
checkpoint, and deletes only the one that it continues. An input that repeats the lines but ends earlier is refused.

**Rejected on paper.** Waiting for SIGINT misses a producer that fails by itself. One checksum of all lines cannot tell a shorter rerun from
the next export of a source that has shrunk, which must not be refused.

**Tests.** `ImportCommandTest.rerunAfterAStoppedProducerRevivesNothing` and `rerunAfterACorrectedLineRevivesNothingButANewImportDoes`; `ImportRerunTest`.

**Cost.** A pipe that extends an earlier one skips the earlier lines, as after a trial with `head`. The checkpoints of 20 ended pipes stay, with 8 bytes a line.
Repeated lines are parsed twice and need temporary space. Not measured.

## A producer that stops twice at the same line

It delivers the same bytes as a deliberate second import, counted as one, and so restored forgotten memories. No rule can tell the two apart.

**Fix.** Such an input stores nothing by default. It succeeds if all its memories exist and `--overwrite` is not given, and otherwise fails and names
`--unknown-outcome`, which already decides the same question for a late rerun. Skipping the lines silently was rejected: a deliberate import into an
emptied namespace would exit with 0 and store nothing.

**Tests.** `ImportRerunTest.rerunWhoseProducerStopsAtTheSameLineRevivesNothing` now expects the refusal; its last assertion is the same.
`ImportCommandTest.rerunAfterACorrectedLineRevivesNothingButANewImportDoes` required the revival from the same input. It now requires the refusal, and then the revival with the option.

**Cost.** A script that pipes the same lines again to restore or overwrite memories needs `--unknown-outcome=store`. Without an option, a repeat reads its memories one at a time. Not measured.

## A pipe that extends an ended one

Found by a model that tested the fix above. A job piped `m1 = 10 mg`, then `m1 = 90 mg`, then the first input with one more line, each with `--overwrite`.
The third run exited with 0 and left `90 mg`, also with `--unknown-outcome=store`.

**Cause.** An extension always counted as the rerun of a stopped producer, although it is as ambiguous as an equal input.
Without `--overwrite`, an extension into an emptied namespace likewise exited with 0 and omitted the repeated lines.

**Fix.** The repeated lines of an extension follow the rule for an equal input. Only the checkpoint of an import that failed or was killed still resumes without a decision.

**Tests.** `ImportRerunTest.policyDecidesWhetherAnExtendedInputOverwrites`. `ImportRerunTest.rerunWhoseProducerStopsAtTheSameLineRevivesNothing` and
`ImportCommandTest.rerunAfterAStoppedProducerRevivesNothing` required the silent omission. They now require the refusal, and then the same final state with `--unknown-outcome=skip`.

**Cost.** The rerun of a stopped producer needs `--unknown-outcome` with `--overwrite` or after a forget. Without an option, it reads the repeated memories one at a time. Not measured.
