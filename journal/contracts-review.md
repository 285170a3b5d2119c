# Review of the outside contracts

A model that wrote none of the code compared its assumptions with those of the systems around it. It read the engine's
allocator, pins and snapshots, the log's chunks, the server's request, protocol and peer code, the WAL and snapshot writers,
and the MCP server. It also read public versions of the MCP SDK's stdio transport, Jedis's retry loop and Netty's leak detector,
which may differ from the versions in use. Runs were on 8 shared cores, with a load average of 9 to 23.

## Findings

| Finding | Fix | Test |
|---|---|---|
| Replies counted against no limit while workers encoded them (below). | `ReplyReservation` | `ReplyReservationTest` |
| A node could win an election during its warm-up, and redirects then named a closed port. | It votes and replicates, but campaigns only once its ports are open. | `NodeTest` |
| Editing a token file replaced a symbolic link instead of its target, and dropped the group's access. Nodes that depend on either kept accepting a revoked token. | The link and the group stay. | `SecurityFilesTest` |
| A quarantine's marker was deleted first. After a crash no compaction found the other files, which may hold forgotten memories. | The marker goes last, after an fsync. | `StorageRecoveryTest` |
| The direct I/O check only opened a file. The JDK also requires alignment to the file system's block size, so with blocks above 4 KiB every snapshot would fail. | The check reads a page. | `LocalDiskStorageTest`, with a small page in place of a large block |
| Status had a sixth phase, `unknown` (below). | `phase_known` | `MaintenanceTest` |
| A blank or malformed line ended the MCP server, with status 0. | `MessageFilter` | `McpServerTest` |
| The CPU claim file was mapped even if another user owned it or could write it. | Owner and mode are checked; otherwise nothing is pinned. | `CpuClaimsTest` (mode only) |
| A URL as the HTTP target got 404, and caches could store `/health`. | Accepted; `Cache-Control: no-store` | `HttpProtocolTest` |
| `replica_events_total` series began at 1, so `increase()` missed the first event. | They begin at 0. | `HttpProtocolTest` |
| An export's rename was not fsynced. | Directory fsync | None: it needs a power loss |

The tests failed when their fixes were removed. For the phase and MCP that was not run; the former test and a manual run show the
old behaviour.

### Large replies

Eight concurrent HTTP lists of 1,000 texts of 64 KiB control characters (393 MB each) went to a node with the eight workers
of a 32-core machine.

| | Answered after | Replica's thread |
|---|---|---|
| Before | 4.9 to 7.4 s | `OutOfMemoryError` at the 2 GiB direct memory limit; it lost its connection to the leader. In the log, that error would halt the node (reasoned). |
| After | 0.2 to 1.7 s | No error |

All 24 requests got `OVERLOADED` in both runs, so a reply of that size needs a lower `limit`. With plain texts (66 MB each) and two
workers, three of eight succeed, as does a single one. Allowing one large reply at a time is simpler, but would refuse two
concurrent replies of 2 MB (reasoned).

### Leadership before the ports open

Starting the replica after the warm-up would keep a restarted node out of the quorum for longer. Opening the ports on winning
would send all held writes to cold code. Both were rejected by reasoning. What remains: a leader can resign in favour of a node
that is still warming up, and another node then campaigns after one heartbeat interval and its jitter.

### The phase of a recovering node

The interface has five phases, and status must answer during recovery, so a client that parses an enumeration would fail exactly
then. [Machine replacement](machine-replacement.md) had added `unknown` because `legacy` misled operators. Clients must already
tolerate an outdated phase from a lagging node, but not an invented one such as `sealing`. The JSON therefore says `legacy`, with
`owner` `none` and `phase_known` false. The commands, the metrics and the dashboard still show `unknown`.

### Jedis and a paused leader

Jedis reloads the slots only after two consecutive connection failures, and then asks its seed nodes first. A paused server
cannot influence that. Seconds until the first successful write, for three clients each, with Jedis 8.0.2 and a timeout of 2.5 s:

| Setting | Seed is a follower | Seed is the paused leader |
|---|---|---|
| Default | 7.7 to 8.1 | 10.6 to 13.1 |
| `maxAttempts(2)`, expected to help | 10.2 | 12.7 |
| `topologyRefreshPeriod` of 1 s | 5.1 | 5.0 to 7.9 |

The documentation recommends the last. The 25 s of [an earlier run](redis-clients.md) did not recur.

## No defect found

- **Off-heap lifetimes** (by reading). Readers hold a shard lock or a pin, a restore waits for both, compaction skips pinned
  namespaces, and prefetch queues are emptied under the lock. The WAL and the peers copy a log chunk's bytes during the call.
- **Netty buffers.** 136 server tests reported no leak and no double release at the paranoid level; they include no TLS
  connection. Every in-process cluster now checks for leaks when it closes, which caught leaks injected into `ReplyQueue`.
- **The fleet's UDP query.** A reply is as long as its query, is never answered, must repeat 48 random bits, and selects only
  among the fleet file's nodes. Each cluster has its own secret, so authentication would need a new one.
- **`/health` during a graceful stop.** It is 200 only while the node still serves recalls. Then the port closes.
- **The public interface.** About 100 requests to real processes covered limits, error codes, repeats across protocols, extreme
  vectors, migration steps in wrong orders, HTTP framing and redirects. A node held 10,050 connections, and
  `promtool check metrics` passed.

## Left

- HTTP responses have no `Date` header, and a missing or repeated `Host` is accepted. The RFCs say otherwise, but the first
  costs a clock read for each request, and the second would refuse simple probes.
- The MCP SDK appears to hold a `ping` until the session is initialized.
- After a reboot, another local user can create the witness directory first and keep the node from starting or rejoining. On a
  shared host, `witness_dir` should be on a private tmpfs directory.
- Containers with separate `/dev/shm` do not see each other's CPU claims. A contended pin is released after 1 s.
- `CLUSTER SHARDS` and `COMMAND GETKEYS` are unknown. No tested client needs them.
