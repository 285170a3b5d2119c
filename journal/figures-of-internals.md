# Figures of the engine, slot moves, the simulator and chaos

These measurements stood in the pages about internals at commit 11c360d9, until the manual was limited to one page of current figures. None was repeated on
later code. "This release" is the code between 1da26b19 and that commit.

Two further figures stood among the engine's limits. Each GB of fingerprints added about 2.7 s to a start, and a read of a run that was not in the page cache took about 0.14 ms on an SSD.

## The engine

The second table is from an 8-vCPU AMD EPYC (Zen 5) virtual machine with JDK 25 and a node's JVM options, while other processes kept the
load average between 10 and 30. Memories have about 520 bytes and 64 dimensions.

`EngineMixBenchmark` runs the `steady` mix on five engines in one thread, so the caches are mostly cold. Times are means in
µs, and recalls include the RESP reply. Each column is one run on 2 of 32 AMD EPYC vCPUs of a busy machine.

| Namespaces × memories | 37,500 × 8 | 300 × 1,000 | 1 × 100,000 | 40 × 1,000, 1,024 dimensions |
|---|---|---|---|---|
| Get | 1.0 | 1.3 | 1.5 | 1.3 |
| List 10 by one of 20 tags | 1.2 | 4.2 | 5.1 | 4.4 |
| Search, k = 10 | 3.3 | 11.0 | 310 | 77 |

`ScaleBenchmark` takes one engine through growth, replacements, a snapshot, expiry, a change of half the memories to 10 KB
texts, and forget-all. Ratios are to the logical bytes, without request ids and the JVM's initial memory. Steps are in the
writer's CPU time, including page faults. Each column is one run.

| Namespaces × memories | 37,500 × 8 | 4 × 1,800,000 |
|---|---|---|
| Logical bytes | 154 MB | 3,742 MB |
| Ratio in use, after loading | 1.16 | 1.27 |
| Ratio resident, after loading and after the size change | 1.18, 1.26 | 1.29, 1.34 |
| Longest step while replacing, and during a snapshot, ms | 0.3, 0.5 | 1.0, 1.8 |
| Longest step of forget-all, ms | 2.0 | 2.5 |
| Longest step while loading, and during the size change, ms | 1.6, 0.2 | 17.8, 15.0 |

```sh
mvn -q -pl server -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
options=@server/src/main/resources/io/relaymem/server/launch/node-jvm.options
classes="server/target/classes:server/target/test-classes:engine/target/test-classes:$(cat server/target/classpath)"
java $options -Xms300m -cp "$classes" -Dnamespaces=300 -Dmemories=1000 io.relaymem.server.resp.EngineMixBenchmark
java $options -Xms300m -XX:+AlwaysPreTouch -cp "$classes" io.relaymem.engine.benchmark.ScaleBenchmark 4 1800000
```

### Writes and snapshots

`ApplyBenchmark` applies the writes of `write-only` to two engines in one thread. These are µs of CPU for each write, in three simultaneous runs on 12 of 32 AMD EPYC vCPUs
of a busy machine. Rows are from different minutes, in which the machine's speed differed.

| Writes | Properties | This release | 1da26b19 |
|---|---|---|---|
| Batches of 60, 300 namespaces | | 1.6 | 2.3 to 2.6 |
| Batches of 8 | `-Dbatch=8` | 2.0 | 2.9 to 3.6 |
| 37,500 namespaces of 8 | `-Dnamespaces=37500 -Dmemories=8` | 1.7 to 1.9 | 2.3 to 2.5 |
| Half of the remembers have a TTL of 1 to 60 s | `-DttlPercent=50` | 3.2 to 3.3 | 4.7 to 5.6 |
| All have one of 1 to 2 s, including the freeing | `-DttlPercent=100 -DmaxTtlMs=2000` | 3.1 to 3.5 | 8.2 to 8.4 |

Under 3,500 requests/s of plain clients, a restarted node with 154 MB on one idle vCPU serves after 5.6 to 6.5 s with the class archive (four starts), and after 6.3 to 6.8 s without (two).
Recall p99 can reach 20 ms in the next two seconds. With 2.3 GB on four busy vCPUs, it serves after 5.4 to 11.1 s (three starts); see also large nodes.

In `FingerprintBenchmark`, with 30 million fingerprints, applying a forget takes 1.2 to 1.6 µs with a UUIDv7 and 6.0 to 6.3 µs with a UUIDv4, or 230 µs if the runs are not in the page cache.

`SnapshotBenchmark` encodes a base of 2.27 GB in 1.4 s of CPU. On four vCPUs, a fresh JVM loads it from RAM in 2.1 to 2.2 s, with 7.1 to 7.5 s of CPU.

```sh
java $options -Xms300m -cp "$classes" -Dengines=2 io.relaymem.engine.benchmark.ApplyBenchmark
java $options -cp "$classes" -Ddirectory=/var/tmp/fingerprints io.relaymem.engine.benchmark.FingerprintBenchmark
snapshot="-cp $classes -Ddirectory=/dev/shm/snapshot -Dnamespaces=4000 -Dthreads=4"
java $options $snapshot -Dmode=write io.relaymem.engine.benchmark.SnapshotBenchmark
taskset -c 0-3 java $options $snapshot -Dmode=load io.relaymem.engine.benchmark.SnapshotBenchmark
```

### Searches

`SearchBenchmark` times one engine's recalls with k = 10 and cold caches. These are medians in µs, on 2 of 32 AMD EPYC (Zen 5) vCPUs of a busy
machine, where one core reads 9 GB/s. A tag matches 5% of the memories.

| Memories × dimensions; vectors | Search | With a tag |
|---|---|---|
| 1,000 × 64; 32 clusters | 14 | |
| 1,000 × 384; all-MiniLM-L6-v2 of the JDK's documentation | 55 | 28 |
| 1,000 × 1,536; 32 clusters | 157 | 66 |
| 1,000 × 1,536; those clusters in a narrow cone | 175 | 67 |
| 1,000 × 1,536; uniform | 201 | 64 |
| 1,000,000 × 384; 32 clusters | 27,000 | 8,500 |

| Metadata filter on 1,000,000 × 384 | With postings | A range, which has none |
|---|---|---|
| Matches 0.1% | 450 | 39,000 |
| Matches nothing | 3 | 213,000 |

```sh
java $options -cp "$classes" io.relaymem.engine.benchmark.SearchBenchmark 60 1000 1536 clusters search search:tag
java $options -cp "$classes" io.relaymem.engine.benchmark.SearchBenchmark 1 1000000 384 clusters 'search:{"metadata":{"group":#}}'
```

## Slot moves

`SlotMoveBenchmark` moves a quarter of the slots back and forth between two clusters of three nodes, and checks the recalls of the Java client meanwhile. The load is 10,000 requests/s: a fifth are writes, and half are for
the moving slots. The six nodes and the client shared 12 of 32 AMD EPYC vCPUs of a busy machine, and one disk. Each figure is one move, in the order of the run. No request failed.

| Moved, and the limit | MB/s | Longest gap between writes to the moving slots, ms | p99 of the other slots, ms | The same p99 without a move |
|---|---|---|---|---|
| 20 MB at 64 MB/s | 19, 29, 44, 47 | 52, 48, 20, 23 | 36, 25, 10, 6 | 2 to 4 |
| The same at 35,000 requests/s | 20, 29, 41, 42 | 48, 42, 26, 23 | 30, 15, 26, 9 | 2 |
| 2 GB at 67 MB/s | 63 | 37 | 11 | 7 |
| 2 GB, no limit | 111 | 37 | 50 | 9 |
| 400 MB, no limit | 85, 98, 136, 134 | 44, 45, 16, 30 | 56, 42, 48, 36 | 3 to 6 |
| The same with the threads of five CPUs for each node, at 2,000 requests/s | 99, 124, 217, 279, 227, 188 | 63, 27, 26, 24, 26, 29 | 42, 28, 24, 14, 20, 28 | 6 |

On all 32 vCPUs of an idle machine whose disk writes 2.4 GB/s, at 35,000 requests/s, with a p99 of 2 ms without a move:

| Moved, and the limit | MB/s | Write gap, ms | p99 of the other slots, ms | Their slowest request, ms |
|---|---|---|---|---|
| 2 GB at 64 MB/s | 58 | 62 | 21 | 141 |
| 2 GB, no limit | 128, 108, 125 | 42, 152, 88 | 57, 89, 94 | 500, 1,028, 232 |

So a large move under load exceeds the latency limits of the other slots, even at the default rate. A node's first move runs code that is not yet compiled. Without a limit, the copy delays the target's other requests. Valkey 9.1 moved 400 MB at 250 to 266 MB/s on the 12 vCPUs,
without load or persistence, and with asynchronous replicas.

| `cluster` command | Longest write gap, ms: 200 MB at 10,000 requests/s | 20 MB at 35,000 requests/s |
|---|---|---|
| `add-node` | 15 | 18 |
| `move-node` of the leader | 19 | 15 |
| `remove-node` of the leader | 23 | |
| `restart` | 25 | 27 |

```sh
mvn -q -pl cli -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java -Xmx2g -cp "cli/target/test-classes:cli/target/classes:$(cat cli/target/classpath)" io.relaymem.cli.SlotMoveBenchmark \
  200 10000 0 0 0 0 add-node 'move-node --node=LEADER' 'remove-node --node=LEADER' restart
```

## The simulator

`./relaymem simulate --seed 1 --seeds 200000 --threads 32` on commit cd0b556 takes 4.1 minutes on 32 virtual AMD EPYC cores, and
checks 2.1 billion events, 11.5 million acknowledged writes and 13.1 million recalls. No seed fails.
With gray failures, moves, membership changes and exclusion, a seed takes about 0.08 CPU-seconds. On the core of fb2e182b, 159,998 of the seeds 1 to 160,000 pass; the [journal](simulated-gray-failures.md#the-long-run)
has the causes and fixes of the other two. On fa0e05e1, seeds 1 to 10,000 pass.

The report of cd0b556 lists 64 states, all reached; these are the ones that matter most or are rarest:

| State | Seeds |
|---|---:|
| A quorum qualified, so liveness was checked | 198,536 |
| The fence committed | 172,735 |
| A snapshot took a node across the fence | 67,721 |
| An unverified node led | 52,405 |
| A node lost durable entries and could not detect it | 28,289 |
| A lease holder that still claimed writes received one after the fence | 21,315 |
| A fence was truncated | 15,838 |
| A fetch was answered with a snapshot | 8,075 |
| A second fence had another last legacy entry | 3,652 |
| An earlier fence committed after a second was appended | 205 |

## Chaos

On virtual AMD EPYC cores:

| Commit | `./relaymem chaos` | Cores | Result |
|---|---|---|---|
| Just before 8788daf3 | `fleet --seed 4 --background-rate 8000` | 20, shared | All 16 checks passed: 89 faults, 49 killed commands, 1.2 million recorded requests and 3.3 million background answers |
| 3ff59a05 | `--seed 12 --duration 25 --rate 2000 --upgrade-from` 1da26b19 | 12, shared | All 27 checks passed: 216,380 requests |
| a3af52b3 | `--seed 90417 --duration 400` | 8, shared | All 27 checks passed: 20 minutes and 3.7 million requests |
| cd0b556 | `--seed 35198 --duration 450` | 8 | All 27 checks passed: 16 minutes and 3.2 million requests |
| cd0b556 | `--duration 130`, with `--round-trip-ms 2` for seeds 7102 and 60412, and 4 for 71539 | 8 each | All 27 checks passed in each run: 14 minutes and 2.7 million requests together |
| 92aaf4b4 | `--seed 7401 --duration 50 --background-rate 280000` | 32 | All 28 checks passed: 503,881 recorded requests, and 27.6 million background answers, 279,274 in the median second |

The 2 s bound excludes the time in which the recorder did not run. The report counts the replies that only this excuses.
[The journal](chaos-bugs.md) has the runs of earlier commits, with such replies at `--rate 10000` on 8 cores.
