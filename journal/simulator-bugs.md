# Bugs that random runs found

Random runs have found no violation of safety so far. The bug that a scenario found is in
[scenarios-and-mutations.md](scenarios-and-mutations.md). Seeds refer to the commit before each fix.

## An idle leader with a hung disk offered its snapshot for ever

- **How it showed.** Seeds 4405, 4780 and 7155 of 8,000, once the liveness check kept a minority's disks hung: a healthy
  follower refused recalls with `REPLICA_BEHIND`, and restarted its download from the leader at each timeout.
- **Cause.** Only an outstanding fsync counted as a stalled disk. An idle leader has none, so it kept leading although it could
  not read the snapshot that the follower needed. Each repeated chunk request also asked storage for another read.
- **The whole kind.** By reading the code, the source of a fetch had the same flaw: it answered each retry with a snapshot
  offer, which the candidate or the leader of the handoff counted as progress, so that round never timed out.
- **Fix.** `SnapshotReads` tracks outstanding reads. A node whose reads make no progress for two contact timeouts steps down,
  does not campaign, answers no round and no fetch, and starts no further reads. Rejected, reasoned: a periodic fsync as a
  probe, which costs an idle node I/O and misses a disk on which only reads hang.

## The leader of a handoff waited for ever for a download to its hung disk

- **How it showed.** Seed 80637, the only failure in 100,000: all nodes stayed in `sealing`, so no write was possible, although
  a healthy quorum existed.
- **Cause.** The previous fix did not cover the whole kind: it looked at the source of a transfer, not at the receiver. The Raft
  leader had sealed a quorum and needed a snapshot for its fetch when its disk hung. It had no fsync outstanding, and each
  repeated offer restarted the round's timeout. By reading the code, a full disk had the same effect.
- **Fix.** A node that fetches a snapshot records its hard state at each offer, so an fsync reveals a hung disk. A node that
  fails to store a download does not lead for two contact timeouts. With either fault, offers no longer count as progress.
  The liveness check now also keeps a minority's disks full. Rejected, reasoned: a timeout on storing and loading, which for
  20 GB can take minutes on a healthy disk.

## A lagging Raft leader with a hung disk blocked the handoff

- **How it showed.** Seed 15774, after the previous fix: writes continued in `shadow`, but every handoff timed out.
- **Cause.** The same kind for the third time. The idle Raft leader was downloading a snapshot as a legacy follower, not in a
  fetch, when its disk hung. It kept leading Raft, and refused the intent because its legacy log was behind. Both earlier
  fixes had followed the protocol's paths, and each missed one.
- **Fix.** The rule now follows the disk operations: WAL writes and snapshot reads have timeouts, and while any other snapshot
  operation is outstanding, the node probes its disk with an fsync once in each election timeout. This replaced the probe at
  each offer. An idle node still does no I/O; a permanent probe would grow its WAL without ever causing a snapshot (reasoned).

## A digest check timed out although it had its result

- **How it showed.** Seed 63, with a node that could send but not receive: every check ended in `NO_LEADER`.
- **Cause.** The node looked reachable, so the check waited for its digest. If the command's timeout came first, it discarded
  the digests that had arrived. With the production timeouts this needs a check whose entry commits in the last 2 s.
- **Fix.** At its timeout, a check whose entry was applied returns what it has, with the missing nodes unverified.

## A power loss split a rejoin

- **How it showed.** Seed 927811 of 1,000,000: in the legacy phase, a node stayed `current` in the legacy layer and
  `unverified` in Raft.
- **Cause.** A legacy `Rejoin` entry writes one WAL record for each layer, and a power loss kept only the first. The node then
  requested an entry only from Raft, which had no leader yet.
- **Fix.** The entry's own layer is recorded last, so the node requests another entry there. That seed and seeds 1 to 100,000
  pass.

## A lagging current node with a full disk blocked the unverified nodes

- **How it showed.** Seeds 347649, 742415, 849346, 917667 and 945571 of 1,000,000 on commit 51148a6. In each, a lagging node
  that is current in Raft has a full disk, and two healthy nodes are unverified. A majority plus one hold the leader's whole
  log, but it does not commit.
- **Cause** (from the traces of 347649 and 849346, and the code). `Leader.flush` sets `hasCurrentQuorum` from recent
  acknowledgements, even if one comes from a node that cannot store the snapshot it needs. The unverified nodes therefore keep
  acting as stale, and their acknowledgements do not count.
- **Fix.** Since commit 96a7684, the flag also requires that the commit index advanced within the contact timeout, or covers the
  whole log. All five seeds pass. The flag also protects against two undetectable old disks, so that protection now ends if the
  current nodes cannot commit for that long (reasoned).

## Pre-votes of hung disks prevented a lease

- **How it showed.** Seed 4638 on commit 4bcc4b2, one of 5,939: with two hung disks, the three healthy nodes held nine lease
  elections in 7 s, and none had a winner.
- **Cause.** The hung nodes granted pre-votes, so a campaign began while one healthy node still supported the previous
  candidate. The other healthy node granted, and refused the next candidate in its turn. The election backoff had made that
  support long enough for the rotation to be stable.
- **Fix.** A node whose fsync is stalled grants no pre-vote.

## False alarms

- **Leader completeness** (seeds 4274, 19816 and 21749). The invariant required a new leader to hold every committed entry of
  a lower epoch. A delayed confirmation can make a node the leader of epoch 12 after epoch 13 has committed an entry of epoch 1;
  that leader can commit nothing. Raft's property is about the epoch in which the entry committed, and the invariant now
  records that epoch. The corrected check still catches `copy_ignores_term`, `fetch_truncates_first` and
  `commit_earlier_epoch`.
- **Healthy nodes** (most of 1,878 failures in 10,000 seeds). The liveness check left one healthy node out of its list, and
  failed whenever that node was the leader.
- **A leader with a full disk** (seed 12; 2,217 of 100,000 seeds failed). The expiry check looked for the leader among the
  healthy nodes, but a leader with a full disk can work on in its prewritten WAL segments. The check now requires the expiry
  on every healthy node, whoever leads.
- **Tied expiries** (seed 351959). With one expiry per entry, two memories of one batch were due, and a recall read the state
  between their entries. The engine removes the highest id first on every replica, and the model removed the lowest. The model
  now uses the engine's order, and the comparison remains exact.

## After generations and pipelined downloads

Seeds 1 to 1,000,000 on commit 2700e6b had 103 failures. The 50 that were printed were all liveness timeouts, and 48 of
them passed once a node with a stalled fsync granted no pre-vote. The other two:

- **440316, a bug.** When a whole window of chunk requests was lost, a download repeated one request for each timeout, so it
  crawled at eight chunks a second. Each reply now triggers the next repetition.
- **286748, an error in the model.** All three machines were replaced in turn, but each got the original addresses, so the
  last could reach nobody. `recover replace-node` writes current addresses, and the manual requires at least one. The model
  now gives exactly one in that case, and is unchanged otherwise. [A review](promises-review.md) limited that to replacements.

## A leader with a hung snapshot never resigned

Seed 946535 was the only failure in a million on commit 9a1e60b. The leader's snapshot hung, its log reached the limit, and it
refused every write although four of seven nodes were healthy. It appended nothing more, so the check for a hung WAL never fired.
`LogBudgetTest` had required exactly this behaviour. A leader with a full log now transfers to a peer whose log is not full, and
the test requires the successor to accept 600 more writes. The old assertions remain for the case without such a peer.

A second model found the new tests as strict, and safety unaffected. It noted, by reading, that a full node can still win an election, and
that slow, staggered snapshots could move the leadership in every cycle.

`ReplicaState.mayLead` now decides both who campaigns and who may succeed, and each node reports it. A full node yields only while a
current majority has space and one of them may lead; otherwise its longer log could block every election. A minimum time as a full
leader was rejected: it would refuse writes for seconds to save a transfer of 10 ms, and a leader must fill 1 GiB before each transfer.
The first test stalled three snapshots at once and expected no transfer. The leader learns the commit index first, so it filled
and resigned before the others reported; the test now fills the followers first.

## Scenarios replaced the list of failed seeds

`failed-seeds.csv` replayed 20 seeds. Each new fault or message changes what a seed does, and nothing showed that one still
reached its bug. Searching for new seeds after each change was rejected: several of these bugs took 100,000 seeds or more to
find. Each row now has a scripted scenario, and a mutation that removes the fix and that this scenario must catch. The file
and its test are removed.

| Seeds | Mutation | Scenario |
|---|---|---|
| 4405, 4780, 7155 | `hung_read_ignored` | `SnapshotTest#idleLeaderThatCannotReadItsSnapshotIsReplaced` |
| 80637 | `hung_download_ignored` | `SnapshotTest#handoffLeaderWhoseDiskHangsDuringItsDownloadIsReplaced` |
| 15774 | `hung_follower_download_ignored`, new | `SeedRegressionTest#laggingRaftLeaderWhoseDownloadHangsDoesNotBlockTheHandoff`, new |
| 63 | `check_discards_digests` | `SeedRegressionTest#digestCheckThatTimesOutReturnsTheDigestsThatArrived` |
| 927811 | `rejoin_records_own_layer_first` | `SeedRegressionTest#legacyRejoinRecordsItsOwnLayerLast` |
| 347649, 742415, 849346, 917667, 945571 | `current_quorum_without_commit` | `SeedRegressionTest#currentNodeThatAnswersButStoresNothingDoesNotBlockUnverifiedNodes` |
| 4638 | `hung_disk_grants_pre_vote`, new | `SeedRegressionTest#nodeWithAHungDiskGrantsNoPreVote` |
| 946535 | `full_leader_stays`, new | `LogBudgetTest#leaderWithAHungSnapshotStopsAcceptingWritesAndIsReplaced` |
| 440316, which the file lacked | `one_chunk_per_timeout`, new | `LostChunksTest#lostWindowOfChunksCostsOneTimeout` |
| 4274, 19816, 21749 (false alarm) | `completeness_by_entry_epoch`, new | `FalseAlarmTest#lateLeaderMayLackAnOldEntryThatALaterTermCommitted`, new |
| 12 (false alarm) | `expiry_check_needs_leader`, new | `FalseAlarmTest#healthyNodesMakeProgressUnderALeaderThatIsNotCheckedItself`, new |
| 286748 (error in the model) | `replacement_without_current_address`, new | `FalseAlarmTest#lastOfAllReplacementsReachesAPeer`, new |
| 351959 (false alarm) | None | None: an expiry entry now covers all due memories of a namespace, so the model's order among ties, which was the fix, no longer exists. |

The scenario for seed 12 needs no full disk: the false alarm only required a leader outside the list of healthy nodes.

## Retransmitted chunk requests doubled a source's reads

Seed 135053 on commit 6f37e0d failed liveness. Four nodes downloaded 305 chunks each from the leader. Their windows queued
80 reads of about 3 ms, longer than the retransmission timeout of 120 ms. Nothing was lost, but since the fix for seed 440316
a timeout repeats the whole window. The source read each chunk again, which lengthened the queue and caused the next timeout:
2,031 requests named 1,066 different chunks, and no download finished within the check's 5.4 s.

A source now ignores a request while it has the same read pending for that node. That changes the seed's earlier schedule, so
the fix was also enabled only from the end of the faults: the same four downloads then finish in 3.9 s, and the seed passes.
`LostChunksTest#retransmittedRequestForAQueuedChunkCausesNoSecondRead` catches the mutation `queued_chunk_read_again`.

A longer timeout was rejected, because a slower disk exceeds any fixed one. A request that crosses its reply on the network
still causes a second read.

## Rebooted nodes confirmed a wrong clock

A change to replication shifted the schedule of `ClockTest#rebootedNodesWaitForAQuorumBeforeTheyAdoptAnAnchor`, and a memory with a TTL
of 60 s expired after 3 s. Node C's uptime was 100 s ahead. Its only recent samples came from two rebooted nodes, which have no
anchor, yet they completed the majority that made C synchronized. When the partition healed, A and B elected C 35 ms before their
next reports arrived. The test had passed only because another node won that election.

The first fix, d374fd4, required the samples of a quorum that can commit. Another schedule broke it: the rebooted nodes rejoined under C, and
so formed that quorum, still without an anchor. Now either a majority has anchors, or the wall clocks agree with the node's time.
`ClockTest#rebootedNodesDoNotConfirmTheWrongTimeOfANewLeader` catches the mutation `rebooted_nodes_confirm_the_time`.
