# The time of a restart

**Problem.** A node with 150 MB on one core should serve within the limits 5 s after its start, and each further GB should take 1 s on four cores. 1da26b19 took 22 s with 70% of a core, and 4 s.

**Method.** Three nodes served `steady --rate 3500` on 12 of 32 AMD EPYC vCPUs of a busy machine. One was killed and started again with `relaymem node` under `taskset`, three times. The time ends when it opens its ports. From then on, recall p99
was at most 3.1 ms in every second but one, of 5.8, so a lower priority for the compilers, which was tried from outside, has nothing to fix. The two builds ran half an hour apart.

| Snapshot; cores | aed13983, s | 14976331 with its class archive, s |
|---|---|---|
| 171 MB; 1 | 13.7, 12.6, 11.8 | 12.0, 11.4, 9.6 |
| 2,276 MB; 4 | | 11.1, 5.6, 5.4, of which the load took 6.4, 4.3, 4.2 |

Both targets were missed then: by a factor of two, and with 1.8 s for each GB of the load, including its share of compiling. The slow first run on four cores used 32 s of CPU instead of 18; the cause was not found.
[Less compiling on one CPU](#less-compiling-on-one-cpu) followed.

## Where the time goes

On one core, the time equals the CPU time. One start with a class archive took 8.2 s in a quieter minute:

| Thread | s | Work |
|---|---|---|
| C2 | 2.1 | 780 methods, of which the Vector API and the kernels are a quarter |
| C1 | 1.5 | 5,800 methods |
| Loading | 1.2 | The snapshot 1.0, the WAL 0.1 |
| Main | 0.8 | The JVM, logging 0.26, the configuration 0.16 |
| The request warm-up's loop | 0.7 | |
| The replica | 0.7 | The writes since the kill, in code that is not yet optimized |
| The engine's warm-up | 0.6 | |
| The rest | 0.6 | Page faults, collections, the WAL |

The limit for the data is about 0.6 s, at the 3.5 s of CPU for each GB that compiled code needs. So nine tenths are the JVM's warm-up.

## Changes

| Change | Gain by itself |
|---|---|
| `relaymem node --config FILE` does not build the model of all commands | About 0.6 s: the main thread took 1.3 to 2.1 s through the launcher, and 1.0 to 1.5 without it |
| A static class archive of 10,600 listed classes | 1.0 and 1.9 s of CPU in two pairs, of about 12 |

| Alternative | Result |
|---|---|
| JDK 25's AOT cache, with method profiles | 8.6 s against 10.3, and 8.4 without replaying the profiles. The incubator module disables class linking, so it is a class archive that conflicts with users' `-XX:SharedArchiveFile`. |
| Five times C1's thresholds | 10.5 s against 8.6 |
| No C2, as a bound | 8.0 s: the searches of the warm-up take what the compiler saves |
| Build the archive with every jar, or at first use | Not chosen. It takes 14 s of CPU, which every build of a checkout would pay, or a first start under a timeout. `relaymem archive` builds it, and a checkout has a command. |
| An archive that the JVM writes when a node exits | Reasoned: a crash and an upgrade, the two restarts that matter, would not have one. |

The tests start nodes from class directories, which no archive covers. `RELAYMEM_NODE_CLASS_PATH_PREFIX` with a jar that has an archive should make them use it; that was not tried.

## Less compiling on one CPU

On one CPU, whatever C2 compiles before the ports open delays them, and most of it pays off only minutes later. A node of 154 MB was restarted in an idle cluster, on one busy vCPU and with the class archive.
The variants of each group alternated; the noise between minutes is about 1 s.

| Variant | Seconds | C2; C1, s |
|---|---|---|
| Defaults | 9.3, 8.6 | 2.1; 1.6 |
| C1 inlines less | 8.9, 8.5 | 2.2; 1.35 |
| C1 profiles no branches | 8.4, 7.9 | 2.0; 1.5 |
| C2 inlines less | 8.3, 7.3 | 1.8; 1.5 |
| Ten times C2's thresholds, except for the vector kernels | 7.5, 6.6 | 1.0; 1.5 |
| Second group: four times | 7.7, 8.1 | 1.35; 1.5 |
| 16 times | 7.2, 6.7 | 0.85; 1.4 |
| 50 times: the load stays in profiled code | 7.4, 7.8 | 0.6; 1.4 |
| 16 times, and C1 inlines less | 6.2, 6.2 | 0.75; 1.1 |
| 16 times, and three times C1's thresholds | 6.4, 6.2 | 0.8; 1.1 |
| Third group: defaults | 9.1, 8.2, 8.0 | 2.1; 1.5 |
| **Kept:** 12 times, C1 inlines less, and the engine's warm-up polls less often | 6.4, 5.8, 6.6 | 0.85; 1.1 |
| **Kept:** also one pipeline of HTTP requests instead of 28 | 5.3, 6.7, 5.9, beside 6.5, 6.4, 6.4 | 0.85; 1.0 |

Higher thresholds for C1 lost although they are as fast: the request warm-up then compiles nothing. The options apply only if the machine, or the affinity of the starting command, has one CPU. A method that runs 1,000 times a second
is optimized after a minute instead of 5 s, which would cost a short benchmark at a high rate more than the start gains. That cost was not measured.
It turned out to be 1.8 times the CPU time at 3,500 requests/s, so [cade5362 removed the options](one-cpu-regression.md).

On one vCPU of an idle machine, under 3,500 requests/s of 100 plain clients, which send a third of their recalls to the new node at once:

| Start | Serves after, s | Recall p99 in the next seconds, ms |
|---|---|---|
| With the archive | 6.5 | 3.5, 14.3, 3.2, 4.3 |
| | 6.0 | 19.6, 9.9, 2.6, 4.8 |
| | 5.8 | 13.6, 4.3, 3.1 |
| | 5.6 | 1.1, 6.2, 2.9 |
| Without | 6.8 | 1.2, 4.8, 2.6 |
| | 6.3 | 1.9, 3.2, 2.0 |

**The target of 5 s is still missed**: the limits hold after 6.3 to 8.5 s. The earlier runs used the Java client, so we do not know whether the delayed compilations cause those first seconds.

A profile of a load of 2.7 GB, nine tenths of it deltas, was flat too. On three busy vCPUs the load threads took 4.5 s of CPU for each GB, and reading, distributing and page faults 1.2 s. That is 1.4 s for each GB on four cores, and
building the vector index later would save a sixth.

## What stands in the way

Without the request warm-up the ports would open about 2 s earlier, and the same compilations would then delay requests. Only stored machine code removes the compilers' 3.6 s and the time in unoptimized code, and JDK 25 has none.
The load's profile is flat: quantizing 14%, checksums and the digest 11%, copying and allocating records 9%, request ids 6%. Storing the codes [was rejected](snapshot-cost.md#what-stands-in-the-way-of-a-sequential-read).
