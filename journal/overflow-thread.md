# Four full loops beside two free cores

## Problem

On 8 cores, each node has one event loop. After a kill, four loops are over 90% busy while two cores are nearly idle, so the
loops set the rate of `main-job`, and not the machine.

## Method

`main-job` on 8 of 32 AMD EPYC vCPUs, with at most 0.1% steal time. Each row is one run. A cell is the percentage of recalls over 5 ms
in that part of the run. The host's speed changed within minutes, and the generator's CPU time per request shows it, so only large
differences mean anything.

| Code | Requests/s | Generator, µs | Four nodes, 33 to 40 s | After the restart, 40 to 60 s | Whole run |
|---|---|---|---|---|---|
| 897bbf5, before these changes | 330,000 | 5.7 | 25 | 41 | 22 |
| 2c6404f, still without overflow | 330,000 | 5.7 | 94 | 81 | 46 |
| Overflow thread (cbe41d4) | 330,000 | 5.7 | 5 | 50 | 22 |
| The same | 320,000 | 5.6 | 0.4 | 35 | 14 |
| Also no CPU claim by a starting node | 320,000 | 5.7 | 0.7 | 30 | 12 |
| Also nice 7 for its session (6bad7f6) | 320,000 | 5.6 | 0.3 | 5 | 7.5 |

## Designs

1. **A second loop.** [Measured earlier](threads.md): 45% more CPU for each request, at all times.
2. **An overflow thread** (kept). A loop with a backlog offers it up to 24 searches, which cost over 10 µs each against about
   1 µs for passing a reply. The loop takes back what the thread has not started. The thread stops after 0.4 ms, within its time slice,
   because a preempted reader would block the writer.
3. **A starting node claims no CPU** (kept). Samples of `schedstat` showed its loop 11% busy on a CPU of its own, while the overflow
   threads ran for 0.36 s and waited for 2.4 s of each second. Removing the claim gained little by itself: the starting JVM took the CPU.
4. **A lower priority for its session** (kept). The overflow threads' waiting fell from about 1.4 to 0.55 s a second. A thread's
   own nice value has no effect between sessions, and an unprivileged process cannot lower it again.

## Costs

- A restart at peak load takes about 17 s instead of 13, judged by the nodes' CPU use, and took 20 s on a slower host. The
  node replicates and votes before that.
- `large-namespace` [became slower](measurements.md#commit-095c494), until the thread [paused for the recall workers](#beside-the-recall-workers).
- In `steady` at 300,000/s, with the variants switched every 2 s within one run, the nodes used 4.97 cores with a threshold of 48
  queued recalls, 4.91 with 110 and 4.87 without the thread. The seconds' median p99 was 2.5, 2.4 and 2.4 ms. The threshold is now 80.
- On a fast host, four nodes at 320,000/s had no backlog, and the same comparison gave 3.0, 3.2 and 2.8 ms. The thread is
  a reserve, and gains nothing until a loop is full.

## Beside the recall workers

In `large-namespace` on 8 cores, the recall workers already need the one unclaimed CPU. The variants were switched every 3 s within one
run. Each cell has the median of the seconds' recall p99 in ms, and the nodes' cores. The host was overloaded in the last two runs.

| Variant | 280,000/s, 150 s | 250,000/s, 90 s | 270,000/s, 90 s |
|---|---|---|---|
| Always offer searches (095c494) | 6.6; 5.33 | 21.0; 5.68 | 28.5; 5.66 |
| Not while a worker runs | 8.9; 5.33 | | |
| Never | 5.4; 5.15 | | |
| **Not for 100 ms after a worker's recall** | | 15.8; 5.55 | 26.1; 5.54 |
| Always, with the workers confined to the unclaimed CPUs | 358; 5.04 | | |
| The same, with a 0.6 ms time slice | 372; 5.11 | | |

The planned fix, the second row, was a wrong guess: it saved no CPU. The first row followed the last, so its first figure may include
some of that backlog. Commit 4e20b26 has the pause, which in this workload rarely ends. Its cost was not measured: a node with ten worker
recalls a second has no overflow thread, even with spare CPUs.

## Where it showed no gain

- **Near the limit.** Alternating runs of cbf1870 and 897bbf5 at 290,000, 290,000 and 300,000/s had 1.6, 1.5 and 4.3% late recalls against
  0.4, 3.2 and 4.7%.
- **On 32 cores**, with three client loops. At 850,000/s, 34 and 14% were late with the thread, and 9 and 1.6% without. But the runs with it had
  3 and 2% steal time, and the others 0.3 and 0.2%. It is off there, for lack of evidence.

## The burst after an election

Recalls of namespaces with an undecided write wait for the new leader, and are then released at once. In one queue with the new
recalls, they made a third or more of that second's recalls late, although the write gap is a tenth of a second. They now use spare capacity,
for at most 250 ms (7a22ff7). An ordered connection is exempt, because its later replies would wait anyway.

Late recalls in the second of the kill, at 280,000 to 300,000/s, one group after the other: 26, 37, 43, 56, 34 and 45% before, and 7, 9, 65, 26,
22 and 31% after. The first two results suggested a fivefold gain; the next four show about a third. The delayed recalls themselves wait longer.
Applying the rule to every old recall was not built, because admission control relies on the queue's delay.

## A bug that only an unprivileged node had

The kernel refuses a second change of a session's priority within 100 ms, except to root. `Files.writeString` reports that as an
unchecked exception, which would have ended the node. All tests ran as root; a second model's review listed this path as unchecked, and
a run as `nobody` failed. `SessionPriorityTest` now also runs without the capability.
