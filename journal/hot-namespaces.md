# Repeats of recalls on hot namespaces

## Problem

A [probed](probes.md) result is outdated if its namespace was written between the recall's execution and the reports. 1da26b19 repeated such a recall on
the leader, with new probes. Above 3% of repeats it sent *all* recalls through the barrier for 0.5 s. That was 96% of them at 700,000 requests/s on 32 cores, and
82 to 96% at 110,000 to 140,000/s on 12 busy ones. The aim was that a hot namespace costs only itself.

## Options

| Option | Commit |
|---|---|
| **Old reports.** Reports stay valid for every attempt of a recall. So repeat on the same node, which only has to apply the writes that they name. No new probe, and no load on the leader. | 3ef567d5 |
| Leader. Repeat there with new probes, as before, but never suspend. | 3ef567d5, `oldRepeat` |
| Hot barrier. Old reports, but a namespace with over 25% of failures takes the barrier for 0.2 s. | 3ef567d5; removed by dbdf3b7b |
| Leader's names. Only the leader's probe names namespaces; the others' are empty, which the rule for a leader's confirmation allows. | 3ef567d5, `leaderNames` |
| Barrier for every recall | 0e72f0cc, `path=barrier` |

Single runs differed more than the options did. So on 12 of 32 AMD EPYC vCPUs, on a busy machine, one run of `steady` changed the option every second. The cells are
medians of 8 and 5 such seconds. The last column is one run each on 32 idle vCPUs, at c51e7d87.

| Option | 170,000/s: nodes' µs; recall p50, p99 in ms | Saturation: thousands/s; nodes', generator's µs; p99 | 900,000/s offered: thousands served; nodes', generator's µs |
|---|---|---|---|
| Old reports | 32.6; 0.75, 2.7 | **552**; 15.0, 4.6; 21 | 761; 19.9, 7.7 |
| Leader | 31.0; 0.81, 2.7 | 515; 15.4, 5.1; 30 | |
| Hot barrier | 35.8; 0.97, 4.0 | 517; 15.3, 4.7; 22 | 818; 21.8, 7.0 |
| Leader's names | 31.2; 0.89, 3.3 | 532; 14.8, 4.9; 20 | 824; 19.4, 7.0 |
| Barrier | 34.5; 1.52, 4.7 | 510; 14.4, 4.0; 20 | **899**; 19.5, 5.8 |

Repeats were about 3%, 18% and 22% of the probed recalls. On 32 vCPUs at 280,000/s, 1.3% were repeated. The nodes then took 27.3 µs at a p50 of 1.17 ms, against 33.3 µs
and 1.72 ms with the barrier, at the later 9188deed. Against the nodes of 1da26b19, ending the suspension took them from 37.6 to 31.5 µs at 140,000/s, in one run each.

- **The hot barrier is the worst of both.** The barrier's cost is mostly its rounds and its small replies, and a few namespaces keep those going. At 110,000/s, a fifth of the recalls through it doubled the TCP segments.
- **Names in probes are cheap**: 0.25 µs of 15 at saturation. Without them, every recall waits for the leader, and p99 rose. They stay.

## Wrong guess: that old reports make the suspension unnecessary

On 12 cores they won even at saturation, so 3ef567d5 never suspended probes. On 32 cores, `main-job` at 700,000/s then repeated 22% of its recalls and **did not recover from
the leader's death**, which was worse than the release. The saturation run had hidden this: its closed loop bounds the backlog. In an open loop, a backlog makes probes
late, late probes name more writes, and the repeats saturate the client, whose threads were 92% busy.

dbdf3b7b therefore suspends again, above 6%, for 64 ms that double up to 2 s. The threshold lies between the 5% at which probes still saved CPU and the 18% at which they did not; it was not tuned.
So a hot namespace costs only itself up to that share, and no further.

## Where the load goes

| Change | Reason | Measured by itself |
|---|---|---|
| A namespace with over a 32nd of the recalls goes to the least loaded node (dbdf3b7b) | The hottest has 16% of `steady`. With affinity, its node got up to 1.5 times the others' load. | No |
| No repeat without a leader (973594f2) | The write is undecided until the election ends, so only the barrier can wait for it. | No |
| A returning node's namespaces keep their substitute during its slow start (973594f2) | They were spread by load, and so cached everywhere. | No |
| A namespace that is no longer slow loses its [scan limit](client-isolation.md) at once (49cfe222) | After an election, the released backlog made it slow again, with the shrunken limit. | No |
| Above 10,000 requests/s, round trips do not rank the nodes (49cfe222) | A saturated client measures its own delays. | No |

The last two come from reading the code, after 9188deed had shown a standing queue of 125 ms at 700,000/s, and no recovery in `expiring` at 450,000/s.

With dbdf3b7b and the nodes' changes of that time, on 32 vCPUs, `main-job` served 700,000 and 850,000 requests/s through the kill, at a recall p99 of 10 and 14 ms, with over 90% of the recalls on the barrier.
At 450,000/s, with 90% probed, p99 was 2 to 3 ms except in the kill's second, but exceeded 1 s for four seconds after the restarted node had opened its ports. The likely cause is the generator's
[saturated threads](client-cpu.md#under-a-backlog): it did not recur at a832c0be, and similar stalls ended with more threads. At 513d927d, `main-job` was within the limits at 450,000/s, and at 550,000/s with seven threads.

## What stands in the way

At high rates, a follower's result lags behind the leader's commit by the time to apply a batch. Handing batches to the apply threads earlier cut the repeats from 22% to 8 to 11%.
A node that knew the reported index could wait for it instead of executing twice, but that index is known only a round trip later.
