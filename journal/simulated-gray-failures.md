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

After those fixes, the seeds 1 to 160,000 ran on the core of fb2e182b, without the other modules' commits of the preceding ten minutes. Two failed, and neither is fixed:

| Seed | Failure | Likely cause, from its trace |
|---|---|---|
| 123487 | All five nodes are unverified, and no election starts. | One runs the earlier build and exchanges no message with the others. The liveness check upgrades such nodes only once, before paused nodes resume and can mark their disks. |
| 129689 | A listing of namespaces in a run with moves omits a namespace. | It ran just after a seal. The engine lists only owned slots, and its reply names them; `FreshFleetRecalls` also expects the sealed ones. |
