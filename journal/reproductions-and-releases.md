# The reproductions, and the data and programs of three releases

The jar was split into three, packages moved, and the conversion of old formats moved into `compat` packages. A model that wrote none of the
code then checked that no earlier bug had returned, that old data opens whole, and that the programs in the docs of 1da26b19 still run.

It found no lost write and no wrong answer. It found missing upgrade steps, and one limit that the reference did not state.

All runs used 4 to 10 virtual cores of a 32-core machine whose load average reached 210, with up to 8 scripts at a time. Each script had its
own network, mount and pid namespaces. The durations therefore say nothing about speed.

## The 97 reproductions

Each script shows one bug of c1a6d1b on unchanged processes. They are not part of this repository.

| Commit | Scripts | Held | Did not hold |
|---|---|---|---|
| 41d5ffd6, as written, except for the path of the jar | 97 | 86 | The 4 outdated ones, the deep window, 4 that needed an adaptation, 2 that lacked CPU |
| 9dee246b, adapted | 97 | 92 | The 4 outdated ones, the deep window |
| 96024f4e, which adds a disk probe during compactions: `consensus`, the deep window, and parts of `disks`, `resources` and `edge` | 24 | 24 | |

The controls, which leave the trigger out, were not run. Some scripts depend on timing, so a pass on these CPUs is weaker evidence than
one beside a failing run of c1a6d1b.

- Four were already outdated by documented changes in 1da26b19: `restored_disk_without_manifest`, `lost_cluster_directory_blocks_commands`,
  `large_recall_always_refused` and `log_bound_exhausts_direct_memory`. They were not adapted, so they guard nothing.
- `isolated_leader_redis_py` showed 40 of 40 redis-py clients without a write on 1da26b19, according to its notes. It now shows 0 of 40.
- `downtime_lost_after_clock_correction` held twice, but its known issue stays open: the expected-failure tests still cover it.

### Adapted scripts

| Script | Why it failed | Adaptation |
|---|---|---|
| The Java programs of `clients` | `relaymem-cli-HASH.jar` no longer exists. | They run against `relaymem-tools-0.1.0.jar`. Their source is unchanged. |
| `expiry_during_filtered_forget` | It numbers `created_at_ms` from 0, and 201000 is now refused as the digits of a date. | The times start at 1.6 × 10^12. |
| `reindex_overlap_order` | It waits for a progress line that is gone, and `--reindex` no longer keeps the list order. | Two overlapping runs must keep all texts and times, and embed all 2,000 memories. This is a weaker promise, as the changelog says. |
| `forgotten_digest_difference`, `quarantined_node_spreads_entry` | A proxy changes an entry and recomputes the frame's checksum, to get a node quarantined. At cluster version 2, that node does not apply the entry. | 1da26b19 creates the cluster, so that the new build runs it at cluster version 1. The checks are unchanged. |

An additional script ran that proxy at cluster version 2, on 41d5ffd6 and 9dee246b. The node answered `REPLICA_BEHIND` while the link was
corrupting, and the original text afterwards. The guess that it would halt was wrong.

### Lack of CPU

With over four clusters on four cores, an `export` outlasted a TTL of 15 s in `import_expired_last_line`. In `certificate_overwrites_ca_bundle`,
`fleet status` took 26 s and called all nodes unreachable. Both were errors of the script, not verdicts. Each then held twice on ten cores, unchanged.

### A deep window is still refused on saturated CPUs

`pipeline_window_refused` refills a window of 2,000 alternating writes and gets, 8,000 in all, on a cluster that has just started.

| Build | CPUs | Runs with `OVERLOADED` | Refused commands in those |
|---|---|---|---|
| 1da26b19 | Six otherwise idle cores | 2 of 2 | 4,403 and 5,041 |
| 96024f4e | The same | 0 of 5 | |
| 41d5ffd6, 9dee246b | Ten cores that five or six other clusters used | 2 of 4 | 5,665 and 5,602 |

So [the fix](deep-window-refused.md) works, within its stated limit: a window counts as a growing stream if the node stalls or takes over 100 ms
to read it. Which of the two happened was not traced. The API reference said only that a long pipeline is slowed down instead of refused, and now gives that limit.

## Data and backups

A real build of each release ran three nodes with tokens, and got 1,180 to 1,650 writes: batches, replacements, updates, forgets and, except on f513f7e, forgets by
filter, under UUIDv7 and other request ids. The 11,400 to 15,900 remaining memories had tags, vectors, metadata, TTLs of up to 900 years, and names and
texts at the size limits. They were first compared with a model of the writes. Each node had snapshots and a WAL tail.

The new build then did three things:

1. It opened the directories.
2. It finalized the upgrade, compacted, and restarted with one emptied disk.
3. It restored the release's backup.

After each, every node had to return every memory with equal fields, vector, version, times and list position, and equal results for 24 searches,
counts and filtered lists. Every request was repeated, and had to return its first result and change nothing. `migrate check` had to pass.
After the first two, a scoped token had to keep its scope, and a revoked one had to be refused.

| Written by | Phase and stop | Opened by | Result |
|---|---|---|---|
| Each of the three | `legacy` to `raft` under writes; `kill -9` | 41d5ffd6 and 96024f4e | Equal |
| f513f7e | `shadow`; `cluster down`, witnesses deleted | 9dee246b | Equal |
| c1a6d1b | `finalized`; `kill -9`, witnesses deleted | 9dee246b | Equal |
| 1da26b19 | `legacy`; `kill -9` | 9dee246b | Equal |

The suspicion that times which are now refused would stop the replay of an old WAL was wrong. Times in seconds, times that look like dates, and
a `ttl_ms` that equals the Unix time load unchanged. Only a repeat of such a request differs: it gets `INVALID_ARGUMENT` instead of its first
result, and changes nothing. The first runs of f513f7e and 1da26b19, on 41d5ffd6, had no such times.

A fleet of two clusters with TLS and 3,001 memories from 1da26b19 gave an equal export on 41d5ffd6 and 9dee246b after `fleet up` and after
`fleet up --restore`. Apart from the versions, it was also equal after a move of 4,000 slots, and after an `import` of the release's export. A memory from the
release's MCP server kept its score without a reindex. No metric name, label name or status field was gone.

## The programs in the docs of 1da26b19

The code blocks were extracted from the release's docs, and run against the unpacked archive of 41d5ffd6 and of 9dee246b. All 31 steps passed on both.

| Checked | How |
|---|---|
| The README, data commands, queries, operations, settings, backups, migration, tokens, TLS and fleets | Their shell blocks; a fleet's clusters had three nodes instead of five |
| Python, redis-py, ioredis, Jedis, Lettuce and MCP | The examples and the MCP configuration. The Java and Python examples also ran with the release's clients. |
| Java | The example, on the class path that Maven resolves for `io.relaymem:relaymem-client:0.1.0` |
| Deployment | The release generated the files. The new archive formatted the disks and ran each unit's `ExecStart` as an unprivileged user, with other directories. |
| Commands and options | The shell completions of the release and 41d5ffd6: none of the release's is gone. |
| Public Java methods | `javap` of the packages `api`, `client` and `client.core` in the same two builds |

The changelog lacked upgrade steps, which 337e480c added: `relaymem-cli.jar` is gone, and `ClientCore`, which the release's docs name, follows a
layout through other methods. The benchmark `bench/large-node.sh` is now `bench/large_nodes.py`.

Not run: systemd, Docker and Kubernetes, whose files differ only in comments; the command lines of `recover`; and those of the benchmarks, `chaos` and `simulate`.
