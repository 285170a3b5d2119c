# The archive

**Problem.** Debian 12 has no JDK 25, and a production host should need neither a JDK nor Maven.

| Option | Result |
|---|---|
| jpackage | Reasoned: a launcher has one set of JVM options, but nodes, the load generator and short commands need different ones. |
| A second launcher script | Reasoned: the two lists of options would diverge. |
| jlink, and `scripts/launch.sh` sourced by both launchers | Chosen. 164 MB compressed; unpacked, the runtime is 140 MiB and the jar with the embedding model 83 MiB. |

The module list is written out, so that the runtime changes only by a commit. A missing module would show only at run
time, so `DistributionTest` uses TLS, HTTP, RESP and metrics on that runtime. It skips compression and the demo, which
takes over a minute.

**Wrong guess:** that any JDK 25 can run jlink. Temurin has no jmods but links from its own image; conda-forge's build
can do neither. The build now reports that, and CI no longer installs that JDK.
