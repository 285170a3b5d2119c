# Gray failures in the random runs

The random runs stopped nodes and links, but never left one slow. `GrayFaults` adds a node without CPU, a lossy node, slow downloads, clients that reach only some nodes, and the resignation that the server's monitor
would request. The monitor itself reads `/proc` and sockets, and is not simulated.

Two first versions failed, both by the model's fault:

| Version | Result | Cause |
|---|---|---|
| A lossy node loses messages | 3 of 2,163 runs missed the liveness deadline | A lost forward costs the write's whole deadline, and five in a row were lost. Peers use TCP, so a lost packet is a delay that also holds back later messages. That is now the model. |
| A slow catch-up must end in every run | About 20 of 651 runs never caught up | A compaction ends downloads and the retention of the WAL on purpose, and these runs compact every 0.9 to 3.6 s. The check now needs compaction to be off. |

The second is also true of the product: a node whose catch-up takes longer than `compaction_interval_ms`, a day by default, never finishes it under writes.

## The long run

A first run of about 40,000 seeds found a [contest of the time](disagreeing-anchors.md#a-contest-without-a-silent-node) that never ended, a halt on damaged fingerprints that the simulator did not expect, and catch-ups for which
the limited rate was too low. In one of those, seed 17503, a second download followed the first although the disks had space; that cause was not found.

After those fixes, the seeds 1 to 160,000 ran on the core of fb2e182b, without the other modules' commits of the preceding ten minutes. Two failed, and both are fixed.

### Seed 123487: a finalization in the input queue of a paused node

All five nodes were unverified, so an election needed all of them, but one ran the earlier build and exchanged no message with the others. The liveness check upgraded earlier builds only if a disk was marked when
the faults ended. Node 1 was paused with a finalization in its input queue. It resumed, still had the report of node 3's newer build, and marked its disk. That separation is [documented](../docs/internals/protocol.md#the-cluster-version),
and ends when the operator upgrades the node, so the defect was in the simulated operator. It now also upgrades on a later mark. Upgrading in every run was rejected: mixed builds would lose their liveness check.
`UpgradeFaultsTest` covers both cases.

### Seed 129689: a listing between the seal and the release

A listing at the seal's index omitted a namespace of the sealed slot. The first guess was that the model should not expect sealed slots. But the engine should have refused the listing, as at any index with a sealed slot.
The slot table is that of the last *submitted* entry, and a listing reads the *applied* index. A lagging follower had applied the `Seal` and only submitted the `Release`. That entry cleared the outgoing move
without raising `ownershipIndex`, so neither condition of `SlotTable.requireSettled` held.

No user could get an incomplete result (reasoned from the code). A `Release` is committed only after the target's fence, so the target already owned the slot. The reply's slots excluded it, and the Java and Python
clients repeat a listing or a prefix recall until the replies cover each slot once. The reply still contradicted the documented refusal, so the engine changed and the model did not: `Release` now raises `ownershipIndex`.
The model reads that index as a listing's lower bound, so it became stricter. A backup whose snapshot lies between the two entries now gets "repeat the request", as one from before the seal does.
With only this line changed, the seed passes on fb2e182b with the same 15,670 events. The mutation `listing_before_the_release_is_applied` restores the defect.

The first version of its test passed under that mutation: a listing that arrives after the `Release` was submitted waits until it is applied. Only one that was allowed earlier is affected, so the test calls the engine.
