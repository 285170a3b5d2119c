# The design of the simulator

## Problem

The safety of the handoff depends on schedules of ten or more exact steps: a frozen lease holder, a second fence, a vote that
outlives its disk. Real processes reach almost none of them and cannot replay a failure. The target was a million seeds in
about ten minutes on 32 cores, which leaves 15 to 20 ms of CPU, or about 8,000 events, for a seed. An idle cluster of five
needs some 500 events for each simulated second (reasoned from its timers), so the events must not be spent on waiting.

All figures are from 8 AMD EPYC cores that other work kept at a load of 20 to 35.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| What runs? | Production consensus, codec, storage and engine | A mock WAL and state machine. Storage took about 20% of a profile and applying 10%, so mocks would gain less than a factor of 1.5 and hide the bugs between the modules. |
| How does a script keep an old leader in its role? | Nodes outside the current group are frozen with their clocks | Hooks that switch off timers: test code in the product, and states that no real machine reaches. Freezing is a real fault, and a frozen node costs no events. Reasoned. |
| Which of several equal retries committed? | Each command ends with an attempt id, which a decorator removes before the engine | Matching by request id cannot show that a refused attempt committed if a retry did too. Reasoned. |
| Is a recall fresh? | Its index must cover the last change that any node had applied at its submission | A linearizability search over the client history is slower and weaker, since the simulator sees the true order. Reasoned. |
| Fault mix | Each seed weights each kind, half of them zero | One uniform mix dilutes every kind. Reasoned. |
| Bit flips and the fault bound | A flipped disk counts as both stale and old until a start has judged it | Counting it as stale only: without a witness, a flip in the last batch looks like a torn tail, which is an undetected loss. Reasoned. |

## Reaching the hard states

The first version chose Raft candidates at random. Its traces showed most coarse steps spent on candidates whose logs could
not win. The second picks the best log of the group, prefers voters without the uncommitted fence, and stops a step as soon
as a fence is appended.

| Share of seeds | First version (1,000 seeds) | Second (6,000 seeds) |
|---|---|---|
| Second fence | 2.8% | 9.5% |
| Second fence with another last legacy entry | 0.4% | 1.8% |
| The earlier fence commits after a second was appended | 0 | 0.13% |

The first liveness check ended all faults, kept at most a minority stopped, and allowed 100 election timeouts. It found
nothing in 28,000 runs. Keeping a minority half alive (hung disk, or able only to send or only to receive) and allowing 25
timeouts found two bugs in the next 8,000 seeds, and two more in later runs of up to 100,000; see [simulator-bugs.md](simulator-bugs.md).

## How much a clean run shows

The consensus code passed its first 1,000 seeds, which was a reason to doubt the simulator. So we removed 18 rules, one at a
time, chosen mostly for being hard. The table gives the first failing seed.

| Mutation | Random runs (1,000) | Perturbed scenarios (600) |
|---|---|---|
| `no_seal`, `no_end_wait` | 1 | not run |
| `no_seal_on_snapshot` | 5 | not run |
| `ack_before_fsync` | 17 | not run |
| `status_not_durable` | 29 | not run |
| `seal_two_nodes` | 42 | not run |
| `unverified_is_current` | 58 | not run |
| `fetch_source_unchecked` | 235 | not run |
| `copy_keeps_fence` | none | 7 |
| `fetch_truncates_first` | none | 8 |
| `fetch_not_cancelled` | none | 11 |
| `unverified_in_barrier` | none | 17 |
| `no_seal_confirmation` | none | 39 |
| `copy_ignores_term` | none | 55 |
| `vote_without_nonce` | none | 122 |
| `commit_earlier_epoch` | none | 185 |
| `no_grant_confirmation`, `unverified_ack_unbound` | none | none |

**Wrong guess:** that coarse steps and aimed faults would be enough. Ten of 18 mutations survived 1,000 seeds, much as in the
protocol model. We did not measure whether a million seeds catch them. We added `PerturbedScenariosTest`, which inserts random
steps into the scenarios and ignores their own assertions; the invariants alone then catch eight of the ten. The last two are
caught only by the assertions of their scenarios. Perturbed scenarios search near known counterexamples, so they say little
about unknown bugs of the same depth.

## Speed

A seed has about 8,700 events and 7 simulated seconds. The profile is flat: `Replica.poll` with its callees 36%, storage 20%,
the calls to the observers 15%, the event queue 8%, and the codec with the network 8%. No single change promised more than a
tenth, so nothing was tuned. A run of 100,000 seeds needed 11 ms of CPU for each, and the first 1,000 seeds
need 60 ms each because of compilation.

## Four checks had become too loose

Each had gained an exception for a new fault that was wider than the fault.

| Check | It accepted | Now |
|---|---|---|
| `CorrectDiskDiagnosis` | `stale` after any move of a node that ever had a disk fault; `unverified` for any old copy of the same generation | It reads the host's witness. `stale` needs a disk fault since that witness and no higher generation. `unverified` needs a higher generation, or one under which two copies ran. |
| `LivenessCheck` | No quorum if a node had ever sent a higher disk generation, even one that no peer stored | If that decides the quorum, the messages in transit arrive first, and the real statuses count. |
| `TruthfulMigrationOutcomes` | Every mismatch after one injected difference | Each digest of an event or an answer must be one that its node had at that index. |
| `FreshExactRecalls` | Any existing memories on a page with a cursor | `CompleteOrderedPages` checks order, completeness, repeats and page size. Random runs still send no cursor. |

With these, one of 100,000 seeds failed on 57705f7, as a false alarm. In seed 62997, an undetected old copy adopted its node's
generation from the peers and wrote the witness. A second, later copy of that generation then rightly started `unverified`. The
check had recorded only the generation with which the first copy started.
