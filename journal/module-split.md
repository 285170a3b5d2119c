# Separate class paths for the node, the operator's commands and the test tools

**Problem.** A node ran from the shaded `cli` jar, with the simulator, the checker, the benchmarks, picocli and Bouncy Castle. The MCP
server needed only the connection options, but got them from `cluster`, and with it the server, the engine, Lucene and the storage.

**Change** (e3287cab). `config` holds the node and fleet files, and `admin` the HTTP client, the layout of a local cluster's directory and the
connection options. Neither knows `consensus`, `engine` or `storage`. For that, four enums of the HTTP API, the snapshot limits and the vector
encoding moved to `api`, and the conversions to replicated types became classes in `server.config`. The delayed network moved to `bench`.
The jars `server`, `cli`, `tools` and `peers` list their libraries in their manifests, and the launcher picks one by the command.
`DistributionTest` fails if the class path of `server`, `cli` or `mcp` gains a module.

## Measured

e3287cab against its parent, alternately, on three shared cores with Temurin 25. Nodes had a class archive.

| | Before | After |
|---|---|---|
| A node's class path | 60.2 MB, 1 jar | 48.1 MB, 52 jars |
| MCP jar | 103.1 MB | 62.3 MB |
| Build for `./relaymem --version`, libraries present; 3 runs | 13.9, 17.8, 17.2 s | 10.0, 10.4, 12.5 s |
| The same with an empty Maven repository and a nearby mirror; 1 run | 21 s; 366 jars and poms, 105 MiB | 15 s; 541, 122 MiB |
| `relaymem node` until it answers a status; median (range) of 7 | 2.12 s (1.64 to 2.26) | 2.13 s (1.76 to 2.51) |
| The same on one core; 5 runs | 2.51 s (2.38 to 3.00) | 2.57 s (2.21 to 2.81) |
| Resident at that time; median of 7 | 252 MiB | 252 MiB |
| `relaymem recall`; 3 runs | 1.16, 1.00, 1.08 s | 1.04, 0.96, 1.37 s |
| `relaymem mcp` with an empty input; 3 runs | 2.03, 1.74, 1.83 s | 1.91, 1.90, 1.64 s |

The build is faster because it shades nothing. Its dependency plugin adds downloads, which a slow link would show.

**Wrong guesses.** That a smaller class path starts sooner: a JVM never read the unused classes. And, from four earlier pairs in which the new
node was 0.07 to 0.25 s slower, that opening 52 jars costs time: the twelve pairs above do not show it.

One `chaos` run of the new build (`--seed 1621716719 --duration 20 --round-trip-ms 2`, on those three cores) broke the 2 s bound 112 times, and
no other promise. The five violations that its report lists are on one node in the first seconds of the load, when that node reported
`CPU_STARVATION`. With the same seed, both builds then passed once.

## Rejected

| Option | Reason |
|---|---|
| Three shaded jars | Reasoned: each contains the server, so the build would shade it, and the archive hold it, three times. |
| Shaded layers that exclude each other's libraries | Reasoned: lists of artifacts kept by hand, whose omissions show only at run time. |
| A shade filter that keeps a few classes of `consensus` in the MCP jar | Reasoned: the compiler would no longer check the boundary. |
| A second main class in `tools` | The tests in `cli` run `bench` and `chaos`, and could not depend on it. `Main` names the tools' commands, and adds those that its class path has. |
| `cli` without `server` | `fleet init-node`, restores and token commands write a node's files with the server's code. |
| Moving `NodeDisk` and the peer proxy out of `cluster` | `LocalCluster` must open the proxy before it starts nodes, and the stored options name it. They are 300 lines, on no node's class path. |
| Excluding BoringSSL for macOS and Windows | Tried: the exclusions also removed its Java classes, and would take over 20 lines of pom. |
| Dropping an export's extended attributes | A repeated export to one file, which the previous release documents, would need `--overwrite`, and so lose the guard against another cluster. |

**Traps.** Maven chooses a library's version for each module, so the manifest of `cli` once named a version that the build of `tools` did not copy.
The JVM ignores that silently; `DistributionTest` now checks each entry. The JVM also opens a listed jar only on need, and the launcher deletes
old builds, but a started node had all 52 open.
