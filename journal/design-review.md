# Design review

A model that had written none of the code read the production code of every Java module, the Python client, the shell
scripts, and the tests of `server`, `cluster` and `cli`. Most other tests were only scanned by tools for duplicates, unused
members and long methods.

## Bugs

A benchmark cluster that failed to start left its directory and witnesses behind: the cleanup caught `RequestException`,
but a failed start throws `ClusterException`. It now runs after any failure (`ClusterTargetTest`).

The warm-up sent each bad `MEM.BATCH` as a single argument. The node refused it as an unknown command, under the same error
code, so the RESP batch parser was not warmed (`RequestWarmupTest#badRespRequestsAreBatchCommands`).

## Findings

| Kind | Found | Fix |
|---|---|---|
| One job written twice or more | Option ranges, waiting for a future, file locks, retry loops, JSON mappers, address formatting, finding a cluster in a directory | `OptionChecks`, `Futures`, `FileLocks`, `Polling`, `JsonFiles`, `ClusterNode`, `LocalCluster.findCluster` |
| | Passing operator commands to the replica, mapping their refusals, parsing their bodies | `HttpExchange.runCommand`, `Refusals`, `CommandParameters` |
| | The kernel patterns of `node-jvm.options`, and the node's defaults | Read from their one source |
| | Two hard-state record types in the WAL | One type; earlier data directories are incompatible |
| | The layer of an owner, and the lower of two disk statuses | `Layer.ofOwner`, `HardState.getLowestStatus` |
| | Cluster starts in tests | `ClusterFixture.startCluster`, `SingleNodeTestBase` |
| Unused in production | `Envelope.withMessage`, `Completion.isReplacement`, the class path prefix option, tiny storage limits, assertions in `CheckReport` | Removed, or moved to their users |
| Strings for an enum | Migration steps in `verification` | `MigrationStep` |
| Several jobs in a file | `NodeConfigFile`, `MigrateCommand`, `ClientConnection` | `RecordFiles`, `TargetOptions`, `StallDetector` |
| Flat packages | About 30 classes each in `cluster` and `cli` | Packages by job |
| Everyday words | "aimed", "judged" | "triggered", "applied", "checked" |
| Test gaps | `BarrierCommitTest` was not perturbed, and no mutation covered compaction's wait for apply | Both added |

## Suite duration

The suite took 22 minutes on 8 cores, over half of it in real-process tests that mostly wait. Modules now compile in
parallel, and two test classes run at once on 8 or more cores. No limit, workload or seed changed. The expected 14
minutes are reasoned from the earlier times of each class, not measured.

- The two heaviest classes, `DiskLossTest` and `CrashRecoveryTest`, passed side by side at a load average of 23.
- `FreePorts` reserves a range by binding its last port, so forks cannot share one. In-process nodes have a range per fork.
- Three forks, and testing modules in parallel, were rejected without a trial: the simulator uses every core, and would
  delay nodes whose replies have time limits.

## Left as it is

- `MessageCodec.encodeMessage`, `decodeMessage` and `Replica.receive` are long, but are flat, exhaustive switches.
- `verification` has its own RESP and JSON codecs, so that it does not share a bug with the server.
- `LocalFleet` and `FleetDirectory` stay beside `LocalCluster`; moving them would make its directory handling public.
- `Replica.getState`, `startElection`, `EngineOptions.with*`, `MemoryEngine.getReservedBytes` and `EngineSnapshot.getIndex`
  serve only the simulator and tests, which have no other access to that state.
- `SimulateCommand` checks its own options, because the simulator does not depend on `cluster`.
- `ClientConnection` still has over 450 lines. Its input, backpressure and closing share one state machine on the hot path.
