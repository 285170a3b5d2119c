# Other gray failures

The [remedies for a slow leader](resigning-leaders.md) were built against 26 known cases. A model that wrote none of the code then tried 47 other faults on real processes of 41d5ffd6, within an hour.
The target was no failed request, no wrong answer, and at most 2 s outside the limits.

No answer was wrong, and the replicas were equal after every run of the table. `bench` checked 3.0 million answers in them, and 3.3 million more of the overloading clients.
The Java and Python clients failed requests in only two situations, the first two below.

## Finds

The product's code was frozen, so none was fixed.

| Find | Evidence | Recorded in |
|---|---|---|
| A leader whose link is saturated and queues its packets stops the cluster | A new leader came after 10.0 s in three of three runs. At 1 Mbit/s, the Java client failed 2,791 and 2,555 requests. The leader had stepped down after about 2.3 s, or 7 s at 3 Mbit/s, but no follower campaigned. With a queue of 100 ms it took 1.1 s. | Known issues |
| Nodes halt together when their disks fill | Three of five halted in one run, and four in another. No write was refused for lack of space. After the restart, every acknowledged write of the former run was read back; the latter's script restarted no node, so it is not in the table. | Known issues |
| A leader with a network delay stays | With 10 ms each way, write p99 was 60 to 90 ms throughout. With 50 ms, plain clients failed 386 requests. | Known issues |
| A leader with periodic pauses stays | 100 ms of every second kept all 12 s outside the limits, twice. So did 300 ms of every second. A [detector for this](resigning-leaders.md#a-leader-that-is-only-somewhat-slow) was removed earlier. | Known issues |
| A leader that loses only its clients' packets stays | With 10% loss, the Java client had 9 and 10 slow seconds. With large packets lost, plain clients failed 561 requests, and a Python write took 5.6 s. | Limits of the detection |
| A leader with a far too small CPU quota leaves late | After 2.0 to 5.7 s. It detected the starvation within 2 s, but in three of four runs an ordinary election replaced it first. | Limits of the detection |

In the simulator, the first find's followers wait while the old leader's queued appends arrive, and elect a leader once that node is cut off. Why the real wait ended after 10.0 s each time was not found.
A fix must tell a late append from a recent one, or let a leader that steps down discard what it has queued.

These were seen too, and have no test:

- Plain clients choose a random node and wait 200 ms, so any slow node makes them slow, and a few requests use up their four tries.
- A Python recall on an impaired follower took up to 2.7 s, because that client does not hedge.
- With two nodes paused for 50 of every 100 ms, the Java client's recall p99 was about 50 ms in most seconds, although three nodes were healthy.
- A starved leader chose a successor with 100 ms fsyncs. Two other nodes won first and resigned in its favour, so the leader changed three times in 0.7 s.
- In one run, a new leader resigned in favour of the old one's chosen successor 0.3 s after that transfer had been reported as timed out.
- Under the overload by plain clients, followers started two elections, 15 s apart. The cause was not found; the generators shared the nodes' CPUs.
- On saturated CPUs, a leader with 5% loss in one direction stayed in three runs, presumably because every follower reported contention. In four quieter runs it left within 0.7 s.

## Method

Five nodes in `finalized` ran in a private network namespace with an MTU of 1,500, on shared AMD EPYC vCPUs. Their data was on tmpfs with 1 ms for each fsync, or for the disk cases on ext4 loop devices.

| Subject | How |
|---|---|
| Load | Three clients at once: `bench --workload steady` with 20,000 memories at 600 requests/s through the Java client, half of that rate through 50 plain clients, and about 45 requests/s from six Python threads that read back their own writes |
| Loss | `nft` rules. A large packet has over 1,000 bytes. |
| Delay, duplicates | `nft` forwards the packets to a TAP device, and a script sends them again. The kernel had no `netem`. |
| Bandwidth | `tc` with `htb`. The long queue is its default, and the short one a `bfifo` of 12,500 bytes. |
| CPU | SIGSTOP, or a cgroup quota in percent of one CPU |
| Disks | A preloaded library that delays `fsync`; `fsfreeze`; `fallocate` |

A second is *outside* if recall p99 exceeds 5 ms or write p99 15 ms, and *slow* if either exceeds 100 ms. Other processes shared the CPUs, and most controls were outside for most of their time.
So these runs show failures and slow seconds, but cannot confirm the limit of 2 s. Each row is one run.

## Every case

| Fault | Seconds: fault + recovery | New leader after, s | Java: failed; outside; slow | Plain: failed; slow | Python: failed; slowest recall, write in ms |
|---|---|---|---|---|---|
| **Packet loss; 3 vCPUs** | | | | | |
| Control | 12 + 8 | None | 0; 20; 2 | 0; 1 | 0; 184, 105 |
| Leader: 5% of sent packets lost | 12 + 8 | None | 0; 20; 3 | 0; 10 | 0; 250, 254 |
| Leader: 5% of received packets lost | 12 + 8 | None | 0; 20; 3 | 0; 11 | 0; 322, 469 |
| Leader: 30% lost both ways | 12 + 12 | 0.9 | 0; 24; 1 | 5; 13 | 0; 2,391, 789 |
| Leader: 10% lost, clients only | 12 + 8 | None | 0; 20; 9 | 0; 13 | 0; 427, 484 |
| Follower: large packets lost | 12 + 12 | None | 0; 24; 1 | 5; 19 | 0; 2,421, 88 |
| Leader: large packets lost, peers only | 12 + 12 | 0.4 | 0; 24; 1 | 4; 14 | 0; 451, 203 |
| Leader: large packets lost, clients only | 15 + 15 | None | 0; 30; 7 | 561; 29 | 0; 27, 5,640 |
| Leader: large packets lost | 12 + 15 | 0.3 | 0; 23; 1 | 6; 19 | 0; 1,130, 216 |
| Control | 12 + 8 | None | 0; 20; 0 | 0; 0 | 0; 180, 172 |
| **Links; 3 vCPUs** | | | | | |
| Control | 12 + 8 | None | 0; 20; 1 | 0; 3 | 0; 132, 130 |
| Leader: link down 0.2 of every 1 s | 12 + 8 | 0.8 | 0; 20; 1 | 0; 12 | 0; 657, 686 |
| Leader: peer links down 0.4 of every 3 s | 12 + 8 | 0.3 | 0; 17; 1 | 0; 5 | 0; 52, 828 |
| Each second, a random one of three followers is cut off | 12 + 10 | None | 0; 22; 0 | 14; 13 | 0; 2,059, 41 |
| Leader: 10% duplicated, after up to 1 ms | 12 + 8 | 1.1 | 0; 20; 0 | 0; 0 | 0; 24, 35 |
| Leader: 10% delayed by 2 to 10 ms | 12 + 8 | 1.3 | 0; 20; 0 | 0; 0 | 0; 26, 24 |
| Leader: 50 ms delay each way | 12 + 8 | None | 0; 20; 13 | 386; 12 | 0; 252, 1,677 |
| Follower: 300 ms delay each way | 12 + 8 | None | 0; 20; 0 | 3; 12 | 0; 2,746, 20 |
| Leader sends 1 Mbit/s, long queue | 12 + 12 | 10.0 | 2,791; 22; 11 | 1,704; 20 | 0; 1,010, 9,821 |
| Control | 12 + 8 | None | 0; 7; 0 (of 7 s) | 0; 0 | 0; 54, 76 |
| **Links, repeated; 4 vCPUs** | | | | | |
| Control | 12 + 8 | None | 0; 19; 0 | 0; 0 | 0; 15, 17 |
| Leader sends 1 Mbit/s, long queue | 20 + 12 | 10.0 | 2,555; 26; 11 | 1,822; 20 | 0; 1,006, 9,939 |
| Leader sends 1 Mbit/s, queue of 100 ms | 15 + 12 | 1.1 | 0; 22; 2 | 16; 15 | 0; 1,514, 959 |
| Leader sends 3 Mbit/s, long queue | 15 + 12 | 10.0 | 0; 24; 10 | 1,281; 12 | 0; 553, 9,291 |
| Leader: 10 ms delay each way | 12 + 8 | None | 0; 17; 0 | 0; 1 | 0; 57, 87 |
| Leader: 5% of sent packets lost | 12 + 8 | 0.6 | 0; 20; 0 | 0; 6 | 0; 248, 42 |
| Leader: 5% of received packets lost | 12 + 8 | None | 0; 18; 3 | 0; 12 | 0; 241, 312 |
| Leader: 10% lost, clients only | 12 + 8 | None | 0; 17; 10 | 2; 12 | 0; 512, 1,221 |
| Control | 12 + 8 | None | 0; 13; 0 | 0; 0 | 0; 16, 42 |
| **Repetitions; 4 vCPUs** | | | | | |
| Control | 12 + 8 | None | 0; 18; 0 | 0; 0 | 0; 11, 16 |
| Control | 12 + 8 | None | 0; 8; 0 | 0; 0 | 0; 9, 11 |
| Leader: 5% of received packets lost | 12 + 14 | 0.5 | 0; 0; 0 | 0; 9 | 0; 211, 17 |
| Leader: 5% of received packets lost | 12 + 14 | 0.6 | 0; 5; 0 | 0; 9 | 0; 212, 214 |
| Leader: 5% of received packets lost | 12 + 14 | 0.7 | 0; 3; 0 | 0; 8 | 0; 213, 19 |
| Leader paused 0.1 of every 1 s | 12 + 8 | None | 0; 12; 3 | 0; 4 | 0; 104, 110 |
| Control | 12 + 8 | None | 0; 0; 0 | 0; 0 | 0; 7, 8 |
| **CPU, fsync and clients; 4 vCPUs** | | | | | |
| Control | 12 + 8 | None | 0; 17; 0 | 0; 0 | 0; 21, 15 |
| Leader paused 0.1 of every 1 s | 12 + 8 | None | 0; 12; 5 | 0; 2 | 0; 101, 110 |
| Leader paused 0.4 of every 3 s | 12 + 8 | 0.4 | 0; 3; 1 | 0; 4 | 0; 304, 306 |
| Leader: CPU quota of 3% | 12 + 8 | 5.7 | 0; 8; 6 | 482; 12 | 0; 1,011, 5,443 |
| Follower: CPU quota of 2% | 12 + 8 | None | 0; 0; 0 | 9; 12 | 0; 1,899, 8 |
| Leader and a follower paused 50 of every 100 ms | 12 + 8 | 1.0 | 0; 10; 0 | 0; 0 | 0; 53, 54 |
| Leader so paused; two followers' fsyncs take 100 ms | 12 + 8 | 1.3, 1.5, 2.0 | 0; 13; 2 | 0; 1 | 0; 53, 250 |
| Leader and two followers: fsync stalls 1.5 s every 3 s | 12 + 8 | None | 0; 11; 10 | 106; 8 | 0; 7, 1,588 |
| Leader: fsync stalls 2 s every 3 s | 12 + 8 | 1.1 | 0; 1; 1 | 0; 1 | 0; 5, 159 |
| 100 clients each request 18 MB and read nothing | 14 + 8 | None | 0; 3; 0 | 0; 0 | 0; 75, 72 |
| Wiped follower catches up under 1,000 new connections/s | 20 + 10 | None | 0; 22; 0 | 0; 0 | 0; 41, 46 |
| Wiped follower catches up with 5% loss | 20 + 10 | None | 0; 10; 0 | 0; 12 | 0; 215, 17 |
| Control | 12 + 8 | None | 0; 1; 0 | 0; 0 | 0; 7, 13 |
| **CPU quotas; 4 vCPUs** | | | | | |
| Control | 12 + 8 | None | 0; 20; 0 | 0; 0 | 0; 85, 94 |
| Leader: CPU quota of 3% | 15 + 15 | 2.0 | 0; 30; 3 | 93; 15 | 0; 1,037, 1,415 |
| Leader: CPU quota of 8% | 15 + 15 | 2.6, 2.8 | 0; 30; 3 | 23; 8 | 0; 306, 1,496 |
| Leader: CPU quota of 3% | 15 + 15 | 3.2, 6.6 | 0; 29; 4 | 98; 15 | 0; 2,175, 3,046 |
| Control | 12 + 8 | None | 0; 19; 0 (of 19 s) | 0; 0 | 0; 42, 52 |
| **Migration and membership; 3 vCPUs, from `legacy`, 400 requests/s** | | | | | |
| Control | 12 + 8 | None | 0; 20; 0 | 0; 0 | 0; 39, 37 |
| Lease holder: large packets lost, peers only | 12 + 10 | 1.9 | 0; 12; 2 | 16; 11 | 0; 23, 859 |
| `migrate start`; leader loses 5% | 12 + 8 | 0.6 | 0; 4; 0 | 0; 9 | 0; 860, 222 |
| Handoff; leader paused 50 of every 100 ms, one follower flaps, one has 100 ms fsyncs | 14 + 8 | 1.2, 1.5 | 0; 20; 0 | 2; 15 | 0; 1,057, 60 |
| `migrate finalize`; leader loses 5%, a follower hears no peer | 14 + 8 | 0.7 | 0; 13; 0 | 7; 14 | 0; 975, 37 |
| `leader transfer` to a node that loses 20% | 14 + 8 | 1.9, 4.2 | 0; 6; 4 | 13; 15 | 0; 1,380, 1,039 |
| `move-node`; leader paused 0.1 of every 0.5 s, learner and a follower lose 5% | 30 + 10 | None | 0; 35; 22 | 0; 28 | 0; 410, 168 |
| Control | 12 + 8 | None | 0; 14; 0 | 0; 0 | 0; 17, 37 |
| **Slot moves; 3 vCPUs, two clusters of three nodes, 400 requests/s** | | | | | |
| Control | 12 + 8 | None | 0; 19; 0 | Not run | 0; 37, 31 |
| 3,000 slots move; 3% lost between all nodes | 20 + 8 | 1.3 | 0; 28; 1 | Not run | 0; 221, 296 |
| 3,000 slots move; source's leader paused 0.3 of every 1 s | 20 + 8 | None | 0; 28; 16 | Not run | 0; 337, 344 |
| 6,000 slots move back; the host of the target's leader flaps each second | 20 + 15 | 0.6, 8.6 | 0; 35; 2 | Not run | 0; 1,028, 305 |
| Control | 12 + 8 | None | 0; 19; 0 | Not run | 0; 26, 43 |
| **Disks; 3 vCPUs, 400 requests/s** | | | | | |
| Control | 12 + 8 | None | 0; 20; 0 | 0; 1 | 0; 62, 59 |
| Leader's file system frozen 0.3 of every 2 s | 12 + 8 | None | 0; 20; 0 | 0; 0 | 0; 30, 37 |
| Leader's file system frozen 3 of every 5 s | 12 + 8 | 1.4 | 0; 20; 2 | 0; 2 | 0; 85, 273 |
| Leader has 1 MiB free; 3 MB/s of writes; it halts and is restarted | 20 + 25 | 9.4 | 0; 45; 0 | 0; 1 | 0; 68, 55 |
| All have 20 MiB free; 3 MB/s; one halts and is restarted | 25 + 45 | None | 0; 70; 0 | 0; 1 | 0; 241, 239 |
| Control | 12 + 8 | None | 0; 20; 0 | 0; 0 | 0; 101, 86 |
| **Disks, repeated** | | | | | |
| Control | 12 + 8 | None | 0; 20; 0 | 0; 0 | 0; 52, 56 |
| All have 10 MiB free; 4 MB/s; three halt and are restarted | 30 + 50 | 13.8, 43.7 | 10,230; 80; 30 | 5,404; 31 | 12; 10,016, 10,003 |
| Control | 12 + 8 | None | 0; 20; 0 | 0; 0 | 0; 151, 63 |
| **Overload; 7 vCPUs** | | | | | |
| Control | 12 + 8 | None | 0; 20; 0 | 0; 0 | 0; 22, 25 |
| A Java client offers 150,000 writes/s for 50 s | 60 + 25 | None | 0; 81; 62 | 269; 62 | 0; 305, 1,630 |
| 200 plain clients offer 40,000 writes/s for 50 s | 60 + 25 | 11.0, 26.4 | 0; 82; 45 | 72; 45 | 0; 691, 1,435 |
| Control | 12 + 8 | None | 0; 17; 0 | 0; 0 | 0; 9, 14 |

Every migration step, slot move and `move-node` succeeded at its first attempt.

Under the Java client's overload, the cluster committed 21,000 to 96,000 writes in each second, and none that was sent failed. Under the plain clients', it committed about 17,000 a second, and 22,775 of theirs failed.
The generators left the rest unsent. The slow seconds ended no later than the overloading process did.

## Four of the known cases

On 96024f4e, with 7 quieter vCPUs, 1,000 requests/s through the Java client, and faults of 15 s. No request failed, and none of 1,063,810 answers was wrong.

| Fault of the leader | Seconds outside: fault; recovery | Longest write gap, ms | New leader after, s |
|---|---|---|---|
| None, first and last | 1 and 0; 0 | 66 and 76 | |
| Each fsync takes 500 ms | 1; 0 | 164 | 1.2 |
| Paused 50 of every 100 ms | 2; 0 | 83 | 1.2 |
| 5% loss | 1; 2 | 226 | 0.5 |
| Unreachable from clients | 1; 0 | 320 | None |

Two earlier runs on 41d5ffd6 had no failed request or wrong answer either, but their controls were outside throughout. On 3 saturated vCPUs, the paused leader stayed for 10.8 s and the lossy one for 5.9 s.
