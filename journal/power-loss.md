# Power loss on all five nodes

SIGKILL keeps the page cache, so no chaos run can show a missing fsync. This test drops the unsynced writes.

**Result:** 14 cuts of all five nodes lost none of the 159,461 writes acknowledged before them. The 905,513 recorded
requests violate no promise, including the 2 s bound. A build without fsync failed in both of its runs. No run was
repeated or left out.

## Method

- Commit 77083a2 on one virtual machine: 8 AMD EPYC cores, 32 GiB, Temurin 25.
- The cluster directory is on an ext4 file system of its own (`noauto_da_alloc,commit=30`, on a loop device), with
  `vm.dirty_expire_centisecs=60000`, so that periodic writeback saves nothing. The history is on another file system,
  which keeps every write.
- A cut kills the nodes and the load generator, and discards the unsynced writes of the first file system. The kernel
  keeps running, so the witnesses on tmpfs survive; `power-loss` removes them unless it gets `--keep-witnesses`.
- As a control, 64 KiB were written without fsync beside the cluster directory before each cut. The file was empty or
  missing afterwards, except in the two runs that call `sync` on purpose.

```
./relaymem power-loss load --dir /mnt/test/a --history ~/a.jsonl --seed 1 OPTIONS &   # once per cut
# Wait for "Ready for the power cut" and 0 to 10 s more, then cut the power.
./relaymem power-loss verify --dir /mnt/test/a --history ~/a.jsonl                    # once per series
```

## The cuts

Each series is a new cluster, and the seed is the number of the cut. The default rate is 5,000 requests/s. "Phase" is
each node's last recorded status. "Acknowledged" counts the request ids first acknowledged since the previous cut, and
"in flight" the write attempts without a reply at the cut.

| Cut | Series | Options | Phase | Acknowledged | In flight | Slowest reply, ms | Witnesses at the restart | Violations |
|---|---|---|---|---|---|---|---|---|
| 1 | a | | legacy | 9,134 | 407 | 1,790 | kept | 0 |
| 2 | a | | legacy | 9,880 | 273 | 1,017 | removed | 0 |
| 3 | a | `--shadow` | shadow | 13,306 | 40 | 1,440 | removed | 0 |
| 4 | a | `--handoff-at 2` | 4 sealing, 1 shadow | 4,045 | 1,068 | 1,446 | removed | 0 |
| 5 | a | | raft | 5,650 | 473 | 1,419 | removed | 0 |
| 6 | b | `--shadow` | shadow | 2,119 | 647 | 1,851 | removed | 0 |
| 7 | b | `--handoff-at 4` | 2 sealing, 3 shadow | 8,683 | 1,047 | 1,661 | kept | 0 |
| 8 | b | | raft | 5,061 | 815 | 1,404 | removed | 0 |
| 9 | b | `--rate 0` | raft | 6,758 | 898 | 982 | removed | 0 |
| 10 | c | `--handoff-at 4` | 2 sealing, 3 shadow | 5,838 | 990 | 1,789 | removed | 0 |
| 11 | d | `--handoff-at 4 --rate 0` | shadow, handoff requested | 7,515 | 926 | 1,857 | removed | 0 |
| 12 | e | `--rate 300`; `sync` 1 s before the cut | legacy | 616 | 0 | 237 | kept | 0 |
| 13 | e | `--handoff-at 20` | shadow, handoff requested | 38,172 | 1,031 | 1,782 | removed | 0 |
| 14 | e | `--rate 0` | shadow | 42,684 | 582 | 982 | removed | 0 |

With `--handoff-at`, SIGSTOP freezes the nodes and the cut follows. The handoff request was unanswered all five times.
Cuts 4, 7 and 10 hit the sealing phase, and the restarted cluster completed the handoff by itself. Cuts 11 and 13 came
before any node reported sealing, and the cluster returned without a fence.

| Series | Recorded requests | Acknowledged writes, with the retries of `verify` | Exit status of `verify` |
|---|---|---|---|
| a | 305,975 | 42,380 | 0 |
| b | 147,473 | 23,261 | 0 |
| c | 26,810 | 6,552 | 0 |
| d | 42,960 | 8,156 | 0 |
| e | 382,295 | 81,885 | 0 |

P6 has no evidence, because there is no partition. P7 has none in series d and e, which have no fence.

## A build without fsync

```
mkdir /tmp/nofsync
sed '/channel.force(false)/d' storage/src/main/java/io/relaymem/storage/file/LocalFile.java > /tmp/nofsync/LocalFile.java
"$(./relaymem --java-home)/bin/javac" -proc:none -cp 'target/jars/*' -d /tmp/nofsync /tmp/nofsync/LocalFile.java
export RELAYMEM_NODE_CLASS_PATH_PREFIX=/tmp/nofsync
```

| Procedure | Acknowledged | How `verify` fails (exit status 1) |
|---|---|---|
| As cut 1 | 5,062 | Directories are still synced, so the files exist but are empty. Every node logs `The disk is STALE: ... wal.manifest has an invalid size of 0 bytes` and refuses to serve. `verify` reports `the cluster does not serve after 62 s`. |
| As cut 12 | 658 | All five disks are valid but about 1 s old, and the witnesses are removed, so the cluster serves. The checker finds 896 violations of 8 promises in 2,442 requests. |

The first run fails before the checker runs, so it says nothing about the checker. In the second, `sync` stands in for
the kernel's writeback, and the low rate makes a snapshot between `sync` and the cut unlikely. Its violations:

| Promise | Count | Example |
|---|---|---|
| P1, acknowledged writes survive | 641 | `memory m has version 677, but the state has null` |
| P2, one write per index | 41 | `two writes share an index`: 690, in epochs 1 and 2 |
| P3, exactly once | 136 | A repeated request id gets another result |
| P4, linearizable recalls | 30 | `stale recall, expected index 825 or higher` |
| Exact recalls, monotonic recalls, real-time order, expiry | 21, 25, 1, 1 | |

## What went wrong

- **`power-loss` leaked its nodes when a restart failed.** After the first run without fsync, five nodes were still
  running. `LocalCluster.start` keeps the nodes of an existing cluster for an operator's recovery, and it threw inside
  the constructor of `PowerLossRound`, so `close` never ran. The round now kills them on any failure to start
  (`PowerLossCommandTest#failedRestartLeavesNoNodeRunning`). `demo` and `chaos` already clean up in a `finally` block.
- **Cold nodes come close to the 2 s bound.** The slowest reply took 1,857 ms. Before cut 13, the median and maximum
  were 332 and 1,782 ms in seconds 2 to 4 after the start, 18 and 464 ms in seconds 10 to 12, and 2 and 19 ms in seconds
  16 to 18. JIT compilation in six JVMs is the likely cause: in one `top -H` sample before cut 14 the machine was 1%
  idle, with C2 threads above the replica threads. It was not isolated or fixed.
- Cut 14 was meant for the Raft phase, but the handoff of cut 13 had not taken effect.

## Not covered

These cuts never tear a 4 KiB block, and any fsync on ext4 also saves earlier creations and renames. So they cannot show
a wrong handling of torn blocks or a missing directory fsync. No physical machine lost power.
