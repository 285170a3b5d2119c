# One package for the formats of earlier releases

**Problem.** A design review found the formats of 0.1.0 (f513f7e) and c1a6d1b in 34 files. A reader of the WAL or of a backup chose
between layouts field by field, and seven classes compared a command's version with 2 or 3, so nothing listed what those versions mean.
The data of all three releases must still open.

## Options

| Option | Verdict |
|---|---|
| An offline converter, as the review proposed | Reasoned: it adds a step to the upgrade, and cannot convert log entries. Replicas replay them from different indexes and must reach the digest in their snapshots, so an old entry keeps its rules. |
| One module | Reasoned: `engine` and `storage` would depend on it, and it on them |
| **A package `compat` in each module that has such a format** (010ea2e2) | Kept: 12 classes |

## What moved

| Package | Content | Caller |
|---|---|---|
| `storage.compat` | The WAL's first hard state | `RecordCodec` |
| | The witness, and the snapshot and compaction manifests, converted to the current bytes | Their decoders |
| | The backup header of version 1 | `BackupHeader` |
| | The checks of a WAL whose manifest has no parameters | `Recovery` |
| `server.compat` | The dimension of such a WAL, which needs the engine's commands | `RecoveringNode` |
| `engine.compat` | Settings and list cursors of version 1 | `Settings`, `ListCursor` |
| | The expiry entry without slots | `EntryDispatcher` |
| | The request ids of command version 2, and their export | `RequestIdTable`, the apply path, slot moves |
| | `CommandRules`: the six differences between command versions | Each place where a rule applies |

The last two have several callers, because they are state and rules, not encodings.

**Cost.** Nine types and about 20 members of `engine.store` became public. `CommandRules` has the same comparisons as before, in static methods;
the change was not benchmarked.

## What stayed

The first guess was that the node, fleet and token files needed a converter. They have none: this build still writes their version 1.

| Code | Reason |
|---|---|
| Snapshot metadata of version 1, settings of version 2, cursors of version 2 | This build writes them too |
| Optional trailing fields of peer messages | 1da26b19 sends them so in a rolling upgrade |
| The `REQUEST_IDS` frame, the empty payload of an expiry entry, a start entry without a key, a WAL manifest without parameters | One expression each, in a type that must name the case anyway |
| Writing a backup header of version 1 for a node of 0.1.0 | It is the only way back from a failed upgrade ([why](upgrade-backup-format.md)). It moved to `storage.compat`. |
| A role query without a cluster's hash; a token file of version 1 while nothing is revoked | A fleet is upgraded one cluster at a time, so it runs beside c1a6d1b or 0.1.0 meanwhile |

Each old format that is read was written by a release, according to the sources of the three, so none could be deleted.

## Names

Renamed in da423d18. Commands, settings, files, JSON fields, metrics and the Java client's API kept their names.

| Before | After |
|---|---|
| `Turns`, `Budget`, `isRefusing` | `StaggeredSchedule`, `TokenBucket`, `isLayerSealed` |
| `RecallGate`, `GatedRecalls` | `RecallCondition`, `ConditionalRecalls` |
| `PendingWrite` of `consensus` | `RoutedWrite` |
| `Refusal` of `client`, `Refusals` of `server` | `AttemptError`, `PreallocatedErrors` |
| `Shard` of `engine`, and of `server` | `NamespaceShard`, `FleetShard` |
| `Node` of `client`, and of `TaskQueue` | `RemoteNode`, `QueueNode` |
| `SlotRange` of the search, `FrameType` of a move, `HostNames` of the loops | `VectorSlotRange`, `ExportFrameType`, `HostNameResolver` |
| `PopularNamespaces`, `RoundTripSurvey`, `HeldResult` | `HotNamespaces`, `RoundTripSampler`, `UnconfirmedResult` |
| `ClusterAnswer`, `OwnerFindings`, `EarliestRecords` | `ClusterResult`, `OwnerCheckResult`, `SlotlessExpiry` |

*Witness* and *compact* stayed, because users see them.

## Dead code, large files and duplicates

- A search by name found no unused member. A scan of the class files' references found four methods and a constructor, whose names others share. They are deleted.
- `ReplicaHost` lost the status of a loading node, and `MemoryStore` its bounds of record sizes.
- `Replica` (620 lines) stayed whole: it wires 30 components and routes messages to them, and a separate dispatcher would need half of them as arguments.
  So did `ClientConnection` (610), whose pausing, moving and closing share one state.
- The duplicates of eight or more lines in these modules are record patterns, copy constructors and interface methods, apart from two:
  the old hard state repeats the fields that it shares with the current one, and two hash indexes each have the probe loop, so that neither calls a predicate for each slot.
- Approximate search, `float16` and `int8` vectors, `ProbeUse.ALWAYS`, the short warm-up and `allow_plaintext` are off by default, and say why in the code.
