# An import held lines that it reported as progress

Found by a model that tested the connectors.

The importer wrote only full windows of 1,000 lines, so `--rate` produced bursts, and the lines of a slow pipe stayed unwritten.
It now also writes after 0.2 s of a limited rate, and when a pipe's input ends at a line boundary. Windows are then smaller.
`ImportCommandTest.rateLimitsTheWrites` shows the first case.
