# Running the tests in parallel

## Problem

The suite of 1da26b19 took 34 minutes on 32 AMD EPYC vCPUs, and used about five of them outside the nodes. Its 290 classes added up to 3,053 s, in two JVMs and one module after another:
`cli` 14 minutes, `simulator` 9, and over 2 for building and linting first. The longest classes were `MutationTest` (520 s), `ReleaseFixtureTest` (172), `DiskLossTest` (166) and `CrashRecoveryTest` (117).

## Options

| Option | Verdict |
|---|---|
| A higher `forkCount` and `mvn -T` | Reasoned only. A module's tests wait for those of its dependencies, a class is never divided, and forks share all CPUs, so a simulator test delays the replies of another test's nodes. |
| JUnit's parallel threads | Reasoned only. Tests share static state, and their nodes cannot get CPUs of their own. |
| Shards from a committed table of durations | Reasoned only. The table ages with every new test. |
| An `ExecutionCondition` that claims each test | Reasoned only. JUnit constructs the test's instance first, and then skips its `@AfterEach`. |
| **JVMs on disjoint CPUs that claim units by creating a file** | Built: the module `test-runner`. |

A unit is a method, one case of a parameterized method, or a class with a shared fixture. So the mutants spread over all forks without any code of their own. A claimed unit counts as failed until its
result is written. The linters are one more unit, with their own output directory. The 10,000 seeds run first, on all CPUs.

Clusters are not shared among more tests than before, and nodes keep their warm-up: the target was met without changing any test's setting.

## Results

| Commit | CPUs; forks | Other load | Tests that passed | Time |
|---|---|---|---|---|
| 1da26b19 | 32; 2 | Heavy, after the first minutes; an earlier idle run took 33 minutes | 2,406 | 34:14 |
| The same tests with the runner | 32; 10 | Heavy: load average up to 120 | 2,406 | 13:18 |
| 513d927d, with the upgrade and framework tests | 20; 6 | Light | 2,779 | 17:52 |
| bbec5f7a, in a new clone | 32; 10 | Nearly none | 2,785 | 11:13 |

The margin to 12 minutes is small. The build before the tests takes 65 s, and the rest is bound by CPU, much of it in the nodes' compilers. A class archive for the nodes is the next thing to try.

## What failed

- `selectIteration` of a unique id selects nothing, without an error, so the first version ran no parameterized test. The runner's own test caught it; a method selector works.
- JUnit's standard name pattern also matches nested classes, unlike Maven's, so the deliberately failing inputs of that test ran as tests.
- The ports of `TestConfigs` were 3,000 for each fork, which reaches `FreePorts` at the fourth fork and the ephemeral ports at the eleventh.
- At the lowest priority beside a load average above 100, three tests missed the 2 s bound on replies. A fork's CPUs protect it from other tests, not from other programs.
- Updating the checkout during a run failed 135 mutations, because they compile the sources against the earlier classes.

## With slot moves, membership and keyword search

The suite has grown to 3,182 tests, and took 12:37 and 12:20 in new clones on 32 idle vCPUs. So it misses its 12 minutes. The nodes' [class archive](restart-time.md) is not yet used in tests.

The first of those runs failed three tests, none of which the authors of the causes had run or could pass on their shared cores: a mock that did not know a new handshake command, an assertion that ignored the sampling
of requests, and `chaos`, whose late replies were blamed on cold nodes. They were the [first keyword searches](keyword-recall.md). A whole run beside eight builds had passed no more than 24 long tests in 12 minutes, and was abandoned.

A third run (12:33) failed `PlainDriverTest.followsRedirectsAndAvoidsAStoppedNode`, which had not changed: all four tries of one write timed out, in 906 ms. It was not reproduced. Two causes in its mocks are possible, and both are removed:
their virtual threads could wait for a carrier, and the stopped node had a thread in `accept` that could still take a connection. The assertions and timeouts are the same.

## Cheaper starts of nodes

`cli` had 70% of the forks' time, and its tests take about as long as their nodes' starts. CPU seconds of one node, 2 s after `cluster up` of three on 2 vCPUs, one run each:

| Variant | s | Note |
|---|---|---|
| As before | 6.8 | C1 1.6, the main thread 1.5, C2 0.8 |
| `-XX:TieredStopAtLevel=1` | 7.1 | **Wrong guess.** The warm-up's searches take what C2 saves. |
| No bytecode verification | 6.9 | |
| The class archive | 5.8 | |
| A short warm-up: one pipeline of requests, no engine warm-up, no initialization of all classes | 4.1 | |
| Both | 2.6 | |

Only 27 classes without a recorded load or a time bound have the short warm-up (48a99f67). It is not the default of tests, because a [cold node](cold-start.md) can miss the 2 s bound on replies.

**Rejected on paper:** `RELAYMEM_NODE_CLASS_PATH_PREFIX` for the archive. The release's launcher reads that variable too, so the upgrade tests' released nodes would silently have run this build's classes.
The runner instead puts the jar first on the class path of `cli`'s tests, which only this build's nodes inherit.

| CPU seconds of a class with its nodes, on a busy machine | Before | After |
|---|---|---|
| `MovedVolumeTest`, both changes | 250 | 100 |
| `RestoreCommandTest`, both changes | 149 | 71 |
| `MigrateCommandTest`, the archive only | 113 | 100 |

Before the tests, the two installations now run beside the jars' build, and the distribution and the archive beside the tests' compilation. The release is built beside the 10,000 seeds;
earlier, the forks of the upgrade tests waited for one of them to build it on three CPUs. Neither gain was timed by itself.

`NodeTest.assertForwardsRespOnRequest` and `RaftUpgradeTest` were read for a dependence on scheduling, and left unchanged. The first fails if a node pauses beyond the request timeout during its one pipeline; repeating that pipeline
would hide intermittent refusals. The second passed in ten whole runs, and waits only for conditions, within the promises' 2 s and the clients' 10 s.

**Tried and dropped:** two JVMs in each fork for the simulator's tests, which have one thread and no time bound. That run used 1,820 CPU seconds, where ten forks had needed about 470 s of three CPUs each,
so the compilers of the mutants' classes seem to fill the forks already. The machine was too busy to compare elapsed times. Cheaper compilation in `MutationTest` is the next thing to try.
