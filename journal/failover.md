# Election timeouts from measurements

## Problem

All election timeouts were constants: 300 ms of silence plus up to 100 ms of jitter, and 150 ms for a round.

- On a fast, busy cluster they were too long. A leader that had sent a message every millisecond got 330 to 390 ms.
- On a slow one they were too short. In the 400-node run, one cluster started 26 elections in 7 s, 0.15 s apart, while an
  election needed 0.7 to 1.2 s ([fleet-scale.md](fleet-scale.md)).

## Design

| Wait | Before | Now |
|---|---|---|
| Silence of the leader | 300 ms | 3 times the longest recent interval between its messages, from 120 to 900 ms. It decays by 63% in 15 s, and doubles after a timeout. |
| Order of campaigns after silence | Random, up to 100 ms | By node id after the leader's, one round trip and 1 ms apart |
| The same after a closed connection | By node id, 5 ms apart | The same as after silence |
| A round; a voter's wait for the winner | 150 ms | Plus 4 times the sum of the round trip and the fsync |
| After a granted pre-vote | 30 ms | Plus 3 times that sum, once |

The heartbeat interval stays 60 ms, and 100 ms when idle, so a cluster without writes arrives at 180 to 300 ms by itself.
The legacy layer still waits for its lease.

## Results in simulated time

`FailoverTest` with `-Dfailover.seeds=21`, after 20 s of writes; two followers lack the last one. Each cell has the median and the
maximum of the time until a successor accepts writes, in ms, and then the same for the number of elections. The closed connection
is noticed two round trips after the kill, which the figures include.

| Leader | Round trip; fsync, ms | Before | fb4704e |
|---|---|---|---|
| Silent | 0.2; 0.5 | 343, 393; 1, 1 | 124, 125; 1, 1 |
| | 2; 0.5 | 350, 584; 1, 2 | 136, 141; 1, 1 |
| | 20; 100 | 710, 1,484; 2, 5 | 624, 754; 1, 2 |
| Killed | 0.2; 0.5 | 11, 18; 1, 1 | 4, 6; 1, 1 |
| | 2; 0.5 | 24, 31; 1, 1 | 20, 25; 1, 1 |
| | 20; 100 | 508, 1,032; 2, 5 | 433, 586; 1, 1 |

A leader that pauses for 50, 100, 200, 400 and twice 700 ms was deposed before, and is not now. The changes were not measured singly.

**The cost:** a first pause of 120 to 300 ms in a steady cluster now causes an election.

The protocol needed only 11 ms of the 53 to 133 ms that real clients see after a kill. The rest is outside the simulator: the kernel's
teardown of the process, cold code, and the clients' rerouting.

## On real processes

A leader whose machine vanishes stops writes for 169 ms instead of 424 ([separate machines](separate-machines.md)). **A killed leader gained nothing:**
at 35,000 requests/s and 2 ms, the gap was 72, 62 and 82 ms on 7109582, against the release's 63, 64 and 64. That gap has not been broken down yet.

## Two faults of this design

- **Dead peers kept the round trip low**, if they were the nearest, and no election finished. A review found it; bcb0c4d drops them.
- **Campaigns 1 ms apart outran the news.** On overloaded nodes, the write gap after a kill was 161 and 208 ms beside the release's 126.
  A candidate that notices the closed connection before its voters is refused, and waited 60 to 160 ms. The simulator showed 102 ms for
  that order, and 25 ms since a7626ed repeats the first six pre-votes after one turn of all nodes. That it caused those two gaps is not proven.

## Rejected

- **Asking for votes during the candidate's own fsync** saves one fsync, under 1 ms on the disks measured, and removes a rule that
  the safety argument uses. Not built.
- **A wrong guess.** The first version of the test showed 310 ms for a killed leader. It closed the connections while an append was
  still in flight, which TCP cannot do.

## The handoff's preparation

The host asked Raft's leader to resign in favour of the lease holder, and submitted the handoff 100 ms later. Since 48dac38 the
consensus core does this, and continues as soon as it sees the new leader, or after 100 ms plus the measured duration of a round.
Random schedules use both the prepared and the unprepared handoff, because the preparation can fail.

## Failed peers in the round trip

The round trip to a majority kept the last samples of dead peers. In the simulator, three nodes were near each other and two were
200 ms away. After two near nodes died, the third replaced each pre-vote within 160 ms, before any reply, and the others yielded to
its lower id: no leader in 10 s. The estimate now drops a peer that has been silent for 1.8 s.
