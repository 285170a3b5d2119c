# An id that started with -h printed the help

Found by a model that tested the connectors.

**Symptom.** `forget u1 -hX3kP` printed the help, deleted nothing and exited with 0. So did a text such as `-has a nut allergy`.

**Cause.** picocli read the argument as clustered short options, and skips validation once help is requested.

**Fix.** `ArgumentRules` turns clustering off, and refuses `-h` or `--help` beside a positional argument, since an id can equal them.
Both exit with 2.

**Test.** `CommandErrorTest.invalidCommandNamesItsCause`.

**Cost.** `forget u1 --help` prints a line that names `forget --help`, instead of the help.
