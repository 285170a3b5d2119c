# The soak

## Problem

The benchmark's checker keeps every write until the run ends, and a workload's sizes never change. A soak needs a checker of
bounded size, churn in record sizes, and restarts.

## Options (reasoned)

- **One long workload with many events.** The history grows with the duration, and a wrong answer shows only at the end.
- **Truncating the history at checkpoints.** This keeps long-lived data, but changes the checker that every benchmark trusts.
- **Cycles, each a complete checked benchmark on new namespaces.** Chosen. All data turns over in every cycle, which is harder
  on the allocator and on snapshots than real traffic. Its weakness is that no memory lives longer than one cycle.

Restarting every node would reset the growth that the soak looks for, so the last node is spared and its figures decide. It also
holds the lease in two cycles of three.

## Trial

Three cycles of 60 s with 100,000 memories at 3,500 requests/s, on 8 cores with a load average near 30, so the latencies say
little. 1.95 million answers were right, no request failed, and the handoff's write gap was 38 ms.

| Cycle | Resident MiB, last node | Descriptors, last node | MiB on disk, highest node | Recall p99, ms |
|---|---|---|---|---|
| 1 | 342 | 44 | 124 | 11 |
| 2 | 365 | 40 | 171 | 17 |
| 3 | 375 | 41 | 209 | 15 |

The verdict was "failed", for the growth on disk. Three minutes lie within the request id table's 10 minutes, so each snapshot
was 5 MB larger than the last. That explains only a part. The rest is probably the WAL's pool of segments, 81 to 112 MiB at the
end, and a sample taken while two snapshots existed; this was not confirmed. The limits were left as they were.

## Sixty minutes

Commit 881ff2f, on 8 of 32 vCPUs, passed: 18 cycles and the handoff, about 30 million answers, none wrong, no failed request.
The node that was never restarted had 661 MiB resident in cycle 3 and 676 in cycle 18, 41 or 42 descriptors, and 328 to 517 MiB on disk (585 during the handoff).

The check of p99 proves little in this run. Other benchmarks used the machine, and steal time reached 20%, so recall p99 was 1.8 to
2.1 ms in the first three cycles, up to 24 ms later, and 1.3 ms in the last two.

Commit 7e8274f passed on 4 of 8 vCPUs, with nothing else running in its second half. From cycle 4, that node had 588 to 671 MiB resident, 40 to 42 descriptors and
339 to 534 MiB on disk. Recall p99 was 1.7 to 4.8 ms in the middle third and 1.6 to 3.0 ms in the last; write p99 was 3.7 to 9.1 and 3.4 to 5.8 ms.

Commit 897bbf5 passed on 4 of 8 vCPUs, while tests used the other four. From cycle 4, that node had 579 to 666 MiB resident, 40 to 42 descriptors and
338 to 584 MiB on disk. Recall p99 was 3.5 to 6.4 ms in the middle third and 4.2 to 5.9 ms in the last; write p99 was 6.7 to 11.8 and 7.8 to 11.4 ms.
