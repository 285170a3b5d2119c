# Upgrading node by node

**Problem.** An upgrade stopped the cluster: 14.5 s and 36,150 failed requests at 3,500 requests/s, with no way back. The [cluster version](../docs/internals/protocol.md#the-cluster-version)
lets builds mix. This entry is about the commands and the tests around it.

## One restart for all deployments

The restart was written for local processes. It now reads only the nodes' HTTP status, and delegates one operation, "restart node N", to a local supervisor or to the operator's shell command.

| Question | Options | Chosen |
|---|---|---|
| How does a node on another machine restart? | An endpoint that exits, so that systemd restarts it: release 1da26b19 has none, and the first upgrade is from it. A built-in SSH client: it fits neither Kubernetes nor other tools. | `--command`, with the node in environment variables |
| When has it restarted? | When the command exits: `kubectl delete --wait=false` or `reboot` return first, the old process still looks healthy, and the next node would stop beside it. | When status has another `started_at_ms` |
| When has it caught up? | A lag below a threshold, which depends on the rate | When it has applied the leader's commit index from after its start |
| What does a rerun do with a stopped node? | Start any: that overrides an operator who stopped it on purpose. Refuse: the command would not be safe to kill. | It starts only the node in `restarting.json`, and only if that node does not serve. Restarting a healthy one without a check could end the quorum. |
| Which nodes does a rerun omit? | Those that the killed run had done: wrong if the configuration or the build has changed since | None, or with `--only-outdated` those that report the caller's build. That needs no state. |

`build` had to differ between builds for that, and all were 0.1.0. The launcher now passes the commit to Maven. A Maven plugin for git was not tried: it would leave a source archive without a name,
whereas `export-subst` and the launcher's hash of the sources cover that.

## Tests against the real release

A model of the old build would share the new one's mistakes, so the tests build 1da26b19 from the git history, and run its nodes, its commands and both of its clients.

- Digests are compared after every step, not only at the end, when all nodes run one build again.
- A loaded cluster evicts no request id within a test, since ids are kept for 10 minutes. `MixedBuildStateTest` therefore starts from the release's fixture, whose ids are old. It also fills the memory,
  because what counts towards `max-memory` is part of the result, and it makes each build download the other's snapshot.
- `chaos --upgrade-from` changes builds between faults, a third of them only at a crash, and restores disks from before the finalization after it.

On a machine with a load average of 100, at the lowest priority, the first chaos run missed the 2 s bound 436 times, and violated nothing else. Node starts took 25 s there. The same seed passed on two cores of its own at 400 requests/s instead of 1,000, which the test now uses.

Two longer runs (seeds 7 and 12, `--duration 60 --rate 300`, 16 faults and about 230,000 requests each) passed 26 of the 27 promises. Both missed the 2 s bound, 2,797 times at the lowest
priority and 23 times with five nodes of four loops each on two cores. On 12 cores, 3ff59a05 passed all 27 with `--seed 12 --duration 25 --rate 2000`: 7 faults and 216,380 requests.

**One failure is unexplained.** On two cores of a machine with a load average above 100, `RaftUpgradeTest` of 3ff59a05 failed once before any restart. The new Java client, just connected to five nodes of 1da26b19, had no result for a write within 10 s, and the
log's growth suggests that it had written almost nothing. The recorded load's writes took at most 352 ms meanwhile. Fifteen new clients on the same two cores then completed 80 writes each within 3.9 s. The guess is a starved I/O thread at its first connection;
a thread dump at the next failure would decide it.

## The write gap

Five nodes in `raft` on 12 of 32 AMD EPYC vCPUs, on a busy machine with a shared disk. The release's `bench --address ... --workload steady --rate 3500` ran with 30,000 memories. Beside it, a second Java client of the release sent a write every 2 ms
and printed each time without an acknowledgement, and a third process timed an fsync every 5 ms. No request failed in any run. Each figure is one restart of all five nodes.

| Restart | Gap at the leader's stop, ms | Longest gap during the restart, ms |
|---|---|---|
| 1da26b19 to 1da26b19 | 50, 32, 30, 20 | 50, 32, 44, 20 |
| 1da26b19 to 64e1a84c | 34, 32 | 34, 32 |
| `finalize-upgrade` | | below 15 |
| 64e1a84c to 64e1a84c at version 2 | 32, 33, 23, 37, 22 | 50, 33, 23, 37, 22 |

The benchmark's longest gaps over its three whole runs were 63, 68 and 77 ms. The first was at the 50 ms of the last row, when a follower stopped; that run had no fsync timer, so its cause is unknown. The other two coincided with fsyncs of 34 and
35 ms in the timer, one of them after the last restart had ended. The benchmark's gap is longer than the second client's, because it has only 370 writes a second.

One run in `legacy`, with 48b0d8b2 as the new build and 4% steal time: the gap at the lease holder's stop was 32 ms for the release, 33 ms in the upgrade and 35 ms between new builds. The longest gaps were 46, 63 and 35 ms;
the first two coincided with fsyncs of 40 and 77 ms in the timer, and the benchmark measured the second as 92 ms. All five nodes share that disk with other work, so whether a starting node causes such an fsync is not known. Separate disks would show it.

**Where the 30 ms go.** From the nodes' logs: 5 ms from the resignation to the successor's campaign, 20 to 30 ms for the election, and a few for its first commit. The guess was the election's fsyncs, and it was wrong. On an idle cluster of three, the
time from resignation to leader was 19 and 17 ms for the first transfers after a restart, and 5 to 6 ms from the fifth. `-Xlog:class+load` shows the JVM linking lambdas and method handles on the replica thread during the first ones. A rolling restart always elects
a process that has never campaigned. A warm-up of the election, or plain loops in its code, should save about 12 ms; neither was built.

**Leaders gather.** In all five restarts between new builds, the successor was the lowest other node id, so after `fleet restart` all leaders would be in the zones of nodes 1 and 2. The command now ends by balancing them.
