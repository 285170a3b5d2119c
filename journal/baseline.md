# The baseline

**Problem.** A gain needs a fixed version to compare with, on the same machine at the same time. That version is the tag
`baseline`, commit `dffd51d`.

## Against `b8b3d5b`

A virtual machine with 32 AMD EPYC vCPUs, 128 GiB and ext4 on a virtual disk ran the five nodes and the generator. The
commits alternated in the order of the rows, each with its own client and generator. No run was discarded.

```sh
./relaymem bench --workload main-job --rate 300000 --threads 4
```

| Run | Commit | Steal time | Recall p50 / p99 / p99.9, ms | Write p50 / p99 / p99.9, ms | Within the limits | Node CPU µs per request |
|---|---|---|---|---|---|---|
| 1 | `dffd51d` | 0.2% | 1.44 / 11.2 / 84 | 2.98 / 21.4 / 115 | no | 33.7 |
| 2 | `b8b3d5b` | 4.1% | 1.19 / 17.0 / 55 | 3.01 / 22.0 / 88 | no | 37.4 |
| 3 | `dffd51d` | 11.8% | 4.29 / 340 / 754 | 6.72 / 383 / 485 | no | 31.2 |
| 4 | `b8b3d5b` | 1.5% | 1.06 / 4.19 / 21 | 2.64 / 7.65 / 68 | yes | 38.4 |
| 5 | `dffd51d` | 0.6% | 1.45 / 11.5 / 107 | 3.04 / 66.1 / 237 | no | 33.8 |
| 6 | `b8b3d5b` | 0.2% | 1.00 / 2.98 / 24 | 2.58 / 6.37 / 88 | yes | 38.9 |

A gap is the longest one between the event and the next event.

| Run | Commit | Handoff: write / recall gap, ms | Kill: write / recall gap, ms | Recovery after the kill, s | Duration of the restart, s | Nodes' resident MiB |
|---|---|---|---|---|---|---|
| 1 | `dffd51d` | 46.2 / 2.0 | 128 / 8.6 | 1.4 | 1.3 | 5,436 |
| 2 | `b8b3d5b` | 19.9 / 3.9 | 104 / 6.7 | 0.3 | 3.4 | 4,870 |
| 3 | `dffd51d` | 53.2 / 6.3 | 228 / 7.9 | never | 1.4 | 5,518 |
| 4 | `b8b3d5b` | 17.9 / 1.5 | 83 / 4.2 | 0.2 | 2.8 | 4,793 |
| 5 | `dffd51d` | 22.7 / 1.8 | 147 / 8.0 | 1.1 | 1.3 | 5,417 |
| 6 | `b8b3d5b` | 18.0 / 1.1 | 96 / 4.5 | 0.3 | 2.8 | 4,985 |

In each run no request failed, none of 23 million answers was wrong, and the digests were equal.

## Conclusions

- **Better, with ranges that do not overlap:** recall p50, both p99.9, both write gaps, the recovery after the kill, and memory.
- **Better in two runs of three:** p99. Run 2 missed the limits. It had 4.1% steal time, which is a likely cause but was not isolated.
- **Worse:** the median CPU time per request rose by 14%, and a restart takes twice as long. Reasoned, not measured here:
  the [read barrier](read-barrier.md) now asks all peers, and a node now opens its client ports only after loading.
- Run 3 had 11.8% steal time and probably overstates the gain. Runs 1 and 6 have the same steal time: recall p99 fell from
  11.2 to 2.98 ms.
- These runs measure 21 commits together, including changes to the client and the generator. They do not give the gain of any one.
