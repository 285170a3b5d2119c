# Figures of earlier commits: the main job, peers and single operations

These stood in the manual until [one page](../docs/performance.md) of current figures replaced them. They are kept with their methods.

A run is **within the limits** if recall p99 is at most 5 ms, write p99 at most 15 ms, and no answer is wrong. All runs use
the defaults: fsync on a majority, linearizable recalls, exact search, snapshots.

## The main job on loopback

The nodes and the [load generator](../docs/internals/benchmarking.md) share one virtual machine with 32 AMD EPYC vCPUs and one disk, five CPUs for each node. The release 1da26b19 and
commit 824588ce ran alternately, each with its own generator, client and defaults. No run had a wrong answer or a failed request. Values are in the order of the runs.

```sh
./relaymem bench --workload main-job --rate 800000
```

| Requests/s | Build | Steal time, % | Recall p50, ms | Recall p99, ms | Write p99, ms | Nodes' CPU per request, µs | Within the limits |
|---|---|---|---|---|---|---|---|
| 800,000 | 1da26b19 | 2.3, 0.1, 0.1 | 7.9, 4.0, 4.0 | 963, 47, 30 | 216, 34, 22 | 22.9, 22.0, 22.0 | 0 of 3 |
| | 824588ce | 0.1, 0.0, 0.1 | 1.4, 1.4, 1.4 | 4.99, 4.4, 4.5 | 13.5, 16.4, 19.1 | 17.5, 17.1, 17.1 | 1 of 3 |

Shorter runs of commit bc90c2ea alternated with the release in the same way. `main-job` ran for 24 s, and the others for 8 s with `--saturate`; `write-only` had 16,384 requests in flight.

| Workload | Build | Steal time, % | Thousand requests/s | Recall p99, ms | Nodes' CPU per request, µs |
|---|---|---|---|---|---|
| `main-job` | 1da26b19 | 0.1, 0.1, 0.3 | 280 | 3.6, 5.5, 5.6 | 37.3, 37.2, 36.3 |
| | bc90c2ea | 0.1, 0.0, 0.0 | 280 | 2.4, 2.1, 2.2 | 29.9, 29.1, 28.2 |
| `write-only` | 1da26b19 | 0.0 | 191, 204, 183 | | 47, 42, 47 |
| | bc90c2ea | 0.0 to 0.1 | 246, 291, 320 | | 44, 40, 35 |
| `many-clients` | 1da26b19 | 1.6, 0.0, 0.0 | 281, 328, 305 | 6.5, 6.5, 7.7 | 55, 48, 51 |
| | bc90c2ea | 4.1, 4.5, 0.2 | 262, 269, 321 | 10.2, 10.1, 9.7 | 63, 61, 55 |

## Method of the figures of earlier releases

The following sections have not been measured on the current code. "This build" in them is a commit shortly before c1a6d1b.

Except on five machines, the nodes and the [load generator](../docs/internals/benchmarking.md) share one virtual machine with 32 AMD EPYC vCPUs and one disk. Each node has five
CPUs and four event loops. The release f513f7e and this build ran alternately, three times each, under this build's generator; the
release with `--build CHECKOUT`. None of these runs had a wrong answer or a failed request.

Values are in the order of the runs. Unless a section names a commit, this build's first is of commit 9dd3841 and the others are of 14caac1.
Steal time was at most 0.4%.

## The main job on five machines

Each node had a virtual machine with 4 AMD EPYC vCPUs, with tokens and TLS; the [generator](../docs/internals/benchmarking.md#separate-machines) had another.
Their network is a tunnel whose own p99 exceeds the recall limit, so no rate is within the limits. The generator had 4 to 23% steal time.
Each row is one run, without a wrong answer or a failed request. Times are in ms.

| Requests/s; the leader | Build | Round trip p50, p99 | Recall p50, p99 | Write p99 | Write gap |
|---|---|---|---|---|---|
| 3,500; is killed | Release | 4.3, 13 | 10.4, 27 | 23 | 111 |
| | a7626ed | 7.1, 22 | 9.2, 27 | 37 | 110 |
| 3,500; loses all packets | Release | 3.1, 15 | 7.4, 30 | 48 | 424 |
| | a7626ed | 5.3, 15 | 7.0, 20 | 27 | 169 |
| 35,000; is killed | Release | 3.5, 18 | 8.3, 27 | 27 | 113 |
| | a7626ed | 4.1, 21 | 6.5, 29 | 33 | 108 |

## The main job with a 2 ms round trip

`./relaymem bench --workload main-job --rate 35000 --round-trip-ms 2` runs for 60 s, with the handoff at 15 s, `kill -9` of the leader
at 30 s and its restart at 40 s. The measured round trip was 2.2 to 2.3 ms. Here, this build is commit 7109582.

| | Release | This build |
|---|---|---|
| Within the limits | 0 of 3 | 3 of 3 |
| Recall p50, ms | 6.05, 5.95, 5.95 | 2.53, 2.54, 2.54 |
| Recall p99, ms | 7.46, 7.23, 7.42 | 3.84, 4.02, 3.90 |
| Recall p99 of the worst second, ms | 12, 12, 14 | 11, 9, 31 |
| Write p99, ms | 8.0, 7.7, 8.0 | 7.7, 7.8, 8.0 |
| Longest write gap, ms | 63, 64, 64 | 72, 62, 82 |
| Nodes' CPU per request, µs | 82, 78, 82 | 102, 102, 106 |
| Nodes' resident memory, MiB | 3,765, 3,793, 3,788 | 3,814, 3,836, 3,824 |

At 100,000 requests/s, one [short run](figures-before-1da26b19.md) of 9dd3841 had a recall p99 of 4.99 ms and a write p99 of 9.6 ms.

## A cluster's mean load

`./relaymem bench --workload steady --rate 3500`. Round trips are counted with `--round-trip-ms 10 --duration 8 --set warmup_seconds=8`;
plain clients (`--set client=plain`) had 100 memories in each namespace. The loopback runs use `--duration 10`, and include some compilation.

| | Release | This build |
|---|---|---|
| Java client, recall p50 in round trips | 2.57, 2.56, 2.58 | 1.01, 1.01, 1.01 |
| The same, p99 | 3.03, 3.04, 3.02 | 1.37, 1.27, 1.30 |
| Plain clients, p50 | 2.53, 2.54, 2.54 | 2.04, 2.04, 2.04 |
| The same, p99 | 3.03, 3.03, 3.03 | 2.36, 2.34, 2.34 |
| The same, p99.9 in ms | 32, 33, 33 | 46, 48, 46 |
| Loopback, recall p99 in ms | 1.23, 1.18, 1.18 | 1.06, 1.07, 1.09 |
| Loopback, nodes' CPU per request in µs | 510, 458, 472 | 338, 359, 360 |

## Other workloads

These are single runs on the same kind of machine.

| `--workload` | Requests/s | Commit | Result |
|---|---|---|---|
| `noisy-user` | 35,000 | c11d4bb | Recall p99 2.7 ms; write p99 18.6 ms, and 30 ms beside the 4 MB batches |
| The same, with a TTL instead of an expiry time | 35,000 | f513f7e | Recall p99 18 ms; write p99 82 ms; 18 wrong answers, such as counts of expired memories |
| `heavy-writes` | 100,000 | f513f7e | Recall p99 2.2 ms; write p99 34 ms |
| `plain-clients` | 280,000 | f513f7e | The generator's six threads were saturated at 267,000/s |

## Eight shared cores

These figures are of commit 095c494, which pinned its threads; this build has not been measured there. All processes shared 8 of the
32 vCPUs. `main-job` was within the limits in three runs at 250,000 requests/s, and had a recall p99 of 6.0 ms at 280,000.
[Peers](#results) has the saturation rates of other systems.

![Throughput and p99 in each second of a run at 280,000 requests/s](main-job-timeline.svg)

| `--workload` | Load | Result of three runs |
|---|---|---|
| `steady` | `--saturate`, 6 s | 363,000, 364,000 and 354,000/s; 16.2, 16.1 and 16.6 µs of CPU per request on the five nodes together |
| `steady` | 280,000/s for 15 minutes | Recall p99 2.8, 240 and 2.9 ms; write p99 8.6, 113 and 8.3 ms. In the second run, the generator was saturated for 21 s, and did not send 0.3% |
| `small-users` | 280,000/s, 15 s | Recall p99 6.4, 5.4 and 2.0 ms, at 1.5, 1.2 and 0% steal time; write p99 at most 12.3 ms |
| `large-namespace` | 280,000/s, 15 s | Recall p99 12.6, 34 and 7.1 ms, at 0.5, 1.7 and 0% steal time; write p99 17, 29 and 11 ms |
| `storm` | 280,000/s, and five times that for 10 s | Goodput 417,000, 423,000 and 379,000/s in the burst; no election; p99 normal 1.4, 1.5 and 2.8 s after it |
| `bench/workloads/paused-leader.json` | 280,000/s | Write gap 385, 378 and 357 ms; recall gap about 8 ms; p99 normal after 3.1 s, not in the remaining 10 s, and after 8.3 s |
| `bench/workloads/follower-faults.json` | 280,000/s | Recall p99 7.3, 17.5 and 12.5 ms; 21, 40 and 35 of the 40 seconds exceeded a limit |

## Results

relaymem is the fastest on `steady` and `many-clients`. Redis saturates later on `point`, and Redis and SOFAJRaft saturate later on
`write-only`. The systems differ in [work and guarantees](../docs/internals/peers.md#configuration).

The five nodes and the generator shared a virtual machine with 8 AMD EPYC vCPUs, 32 GiB and a virtual disk. No answer
was wrong. Runs last 4 to 6 s, so they say little about snapshots, and a longer run holds a lower rate.

```sh
# Each command probes saturation for 4 s and then searches. SOFAJRaft gets the same warm-up as relaymem.
taskset -c 0-7 ./relaymem bench --workload point --duration 6 --set warmup_seconds=14
taskset -c 0-7 ./relaymem peers redis --workload point --duration 6 --set warmup_seconds=2
```

Figures are thousands of requests/s, one for each run, and a ratio is that of the medians. The runs alternated, on commit 095c494 and a slow host.
[The journal](peers.md#on-a-faster-host) has the other peers, and a host of twice the speed.

### At saturation

| Workload | relaymem | Best peer | Ratio |
|---|---|---|---|
| `steady` | 315, 264, 233 | Redis: 15.9, 16.2, 13.0 | 17 |
| `point` | 358, 452, 510 | Redis: 1081, 571, 562 | 0.79 |
| `write-only` | 73, 61, 61 | Redis: 138, 141, 142 | 0.43 |
| `many-clients` | 76, 62, 60 | SOFAJRaft: 29.8, 25.1, 23.9 | 2.5 |

### Within the limits

| Workload | relaymem | Best peer | Ratio |
|---|---|---|---|
| `steady` | 153, 116, 109 | Redis: 1.9, 1.9, 3.4 | 61 |
| `point` | 225, 349, 248 | Redis: 28.1, 80, 45 | 5.5 |
| `write-only` | 12.4, 29.7, 9.2 | Redis: 15.8, 21.7, 11.8 | 0.79 |
| `many-clients` | 26.7, 12.0, 14.5 | Redis with three I/O threads: 1.7, 1.0, 1.5 | 9.8 |

**These ratios depend on the host:** on the faster one, Redis was ahead within the limits, with 0.77 on `point` and 0.28 on `write-only`.
A failed confirmation lowers a result by a fifth. On `many-clients`, SOFAJRaft held 1,100 and 900 requests/s, and its third search was stopped after
200 s, below 1,100. In earlier runs on `point`, it missed the recall limit at 10,000 requests/s and etcd at 2,000, the lowest rates tried.

![p99 against the offered rate: the probes of the first search of each workload](latency-by-rate.svg)

## Searches

`peers search` loads one system, and times searches with k = 10 through its network interface, with and without a metadata filter that matches 0.1%.
relaymem has three nodes and the Java client. PostgreSQL is one server without a log, with a B-tree for the filter.
Ten answers of each kind are compared with an exact scan. The CPU time omits JIT compilers and PostgreSQL's parallel workers.

```sh
taskset -c 0-3 ./relaymem peers search relaymem                   # 1,000,000 x 384
taskset -c 0-3 ./relaymem peers search pgvector --namespaces 60 --memories 1000 --dimension 1536
```

Each system and its client had 4 of 32 AMD EPYC (Zen 5) vCPUs, in one run of 6 s, while two other runs shared the memory bandwidth. Both searched exactly.

| Memories × dimensions, filter | Median of one client, ms: relaymem | pgvector | Searches/s of 16 clients: relaymem | pgvector | CPU for each, µs: relaymem | pgvector |
|---|---|---|---|---|---|---|
| 1,000 × 1,536; relaymem twice | 0.54, 0.74 | 3.2 | 9,794, 8,184 | 1,292 | 263, 297 | 2,987 |
| 1,000 × 1,536, 0.1% | 0.42 | 0.25 | 27,905 | 29,676 | 72 | 101 |
| 1,000,000 × 384 | 13.7 | 337 | 98 | 4 | 38,000 | 723,000 |
| 1,000,000 × 384, 0.1% | 0.92 | 3.2 | 3,927 | 1,328 | 689 | 2,948 |

## Approximate searches

With `--approximate`, relaymem searches with [`"exact": false`](../docs/reference/search.md#approximate-search), and pgvector with an HNSW index of its default parameters (`m` 16, `ef_construction` 64), once for each `--ef-search`.
`--writes` deletes and stores random memories meanwhile: relaymem syncs them on three nodes, and PostgreSQL logs nothing. The recall at 10 is that of 200 queries.
`--vectors` takes a file of little-endian float32 rows, or `topics`, which generates vectors that resemble sentence embeddings.

```sh
taskset -c 0-11 ./relaymem peers search relaymem --vectors topics --approximate --writes 1000 --clients 1,48 --duration 4     # also pgvector
taskset -c 0-1 ./relaymem peers search pgvector --vectors minilm.f32 --memories 280000 --approximate --writes 100 --duration 6
```

Each system shared those vCPUs with its client, on a busy machine with 32 AMD EPYC (Zen 5) vCPUs, with its files in RAM. Each ran once. The CPU time includes the writes.

| Vectors, vCPUs | System | Recall | Searches/s | CPU for each, µs | Median of one client, ms |
|---|---|---|---|---|---|
| 280,000 × 384, all-MiniLM-L6-v2 of the JDK's comments; 2 | **relaymem** | 0.989 | **2,771** | 472 | 0.58 |
| | pgvector, `ef_search` 40 | 0.972 | 954 | 2,017 | 2.0 |
| | 100 | 0.990 | 537 | 3,602 | 3.6 |
| | 200 | 0.996 | 281 | 6,938 | 6.3 |
| 1,000,000 × 384, `topics`; 12 | **relaymem** | 0.993 | **16,909** | 360 | 0.52 |
| | pgvector, `ef_search` 40 | 0.837 | 5,255 | 2,204 | 2.4 |
| | 100 | 0.869 | 3,108 | 3,781 | 3.9 |
| | 200 | 0.902 | 1,890 | 6,243 | 5.8 |

The generated vectors suit relaymem's clusters better than pgvector's graph, which did not reach 0.97 on them, and applied 708 to 965 of the 1,000 writes/s with 48 clients. The real ones give the fairer ratio.

## Reads and writes

`./relaymem bench-operations --dimensions 64 --transports tcp`: CPU time per request in µs, summed over five nodes, without their JIT compilers.
RESP is one run on 16 of 32 AMD EPYC vCPUs, and HTTP one run on 6 of a busy machine. Runs differ by up to 20%.

| Operation | Small, 10 pipelines: RESP / HTTP | Small, 1,000 connections: RESP | Large, 10 pipelines: RESP / HTTP | Large, 1,000 connections: RESP |
|---|---|---|---|---|
| get | 3.3 / 11 | 63 | 12 / 47 | 120 |
| list | 5.4 / 11 | 69 | 470 / 1,690 | 710 |
| search | 12 / 25 | 71 | 510 / 1,540 | 770 |
| count | 3.4 / 7.9 | 67 | 5.8 / 14 | 120 |
| remember | 85 / 190 | 75 | 290 / 510 | 320 |
| update | 53 / 99 | 70 | 270 / 600 | 400 |
| batch of 10 | 390 / 440 | 350 | 4,080 / 5,730 | 4,080 |
| forget, alternating with remember | 38 / 63 | 70 | 150 / 260 | 180 |
| forget-all, likewise | 33 / 63 | 61 | 160 / 320 | 220 |

These are medians of three runs with 10 pipelines, on 6 vCPUs of the busy machine. 1da26b19 ran at the same time on 6 others, and its figure is in brackets. The filter is a range of a metadata value, which all 250 memories of a namespace match.

| Operation | Small, RESP | Small, HTTP | Large, RESP | Large, HTTP |
|---|---|---|---|---|
| list with a filter | 9.2 (9.8) | 17 (16) | 970 (880) | 1,330 (1,420) |
| search with a filter | 13 (26) | 27 (40) | 1,080 (1,010) | 1,510 (1,610) |
| count with a filter | 40 (38) | 50 (48) | 280 (540) | 340 (560) |
| namespaces | 52 (89) | 180 (190) | 82 (99) | 250 (260) |

Each of the 1,000 connections has at most one request in flight. A small memory has 64 bytes of text, and a recall returns 5. A
large one has 8 KiB of text, 32 tags and 1 KiB of metadata, and a recall returns 50. Its recalls include the vectors.

A vector in JSON, over HTTP or in any batch, costs about 25 ns a component to print and 40 to 65 ns to parse, measured on a busy machine.
At 1,536 dimensions that is 40 µs and 60 to 100 µs, so use RESP to fetch many.

## Filters, counts and namespaces

The tables from here on are single runs of commit 897bbf5, with all nodes and the client on one virtual machine with 8 AMD EPYC vCPUs. The host was in a slow period: at other times, the same runs took about half as long.

Median latency in ms, RESP / HTTP, of one request at a time on three nodes. A memory has 160 bytes of text, 85 of metadata
and 64 dimensions.

| Filter | List 10 of 100,000 | Search, k = 10, of 100,000 | Count of 100,000 | Any of the three, of 100 |
|---|---|---|---|---|
| None | 0.4 / 0.4 | 3.2 / 2.8 | 0.7 / 0.6 | 1.3 to 3.6, measured first, on cold code |
| Any of two tags; 10% match | 2.0 / 0.8 | 2.8 / 3.6 | 16 / 17 | 0.6 to 2.4 |
| Time range; none match | 19 / 19 | 19 / 25 | 13 / 14 | 0.5 to 1.0 |
| Metadata range; 50% match | 1.8 / 0.7 | 6.7 / 5.5 | 46 / 45 | 0.6 to 1.7 |
| Metadata equality; none match | 47 / 54 | 55 / 75 | 43 / 43 | 0.4 to 1.1 |

A page of up to 1,000 names takes 2.3 / 0.9 ms with 100 namespaces, and 7.7 / 7.3 ms with 40,000.

```sh
./relaymem cluster up --dir run --nodes 3 --max-memory 400m
java -cp "$(ls -t target/jars/relaymem-cli-*.jar | head -1)" cli/src/test/java/io/relaymem/cli/benchmark/QueryBenchmark.java run
```

## Commands

Elapsed seconds on three nodes, including 1 to 2 s to start the JVM. The command's own thread limits export and import.
`remember`, `recall` and `forget` take 1.6 to 2.5 s.

| Memories, each with a vector | File | `import` | `export` | `namespaces` |
|---|---|---|---|---|
| 100 | 0.1 MB | 2.6 | 2.1 | |
| 100,000 in one namespace | 101 MB | 8.6 | 6.5 | |
| 200,000, each in its own namespace | 203 MB | 12.7 | 12.4 | 4.1 |
| 10,000 with 48 kB of text | 483 MB | 12.9 | 10.2 | |

| State | `compact`, three nodes | `backup create` | `backup verify` | `cluster up --restore` |
|---|---|---|---|---|
| 100 memories | 2.8 | 3.1 | | |
| All of the above: a snapshot of 664 MB | 13.7 | 14.3 | 1.8 | 14.7; 6.5 for an empty cluster |

[Large nodes](../docs/internals/resources.md) has these durations for more data, under load.

## Clients

`python python/benchmarks/time_operations.py 127.0.0.1:7401` on three nodes, with Python 3.11, redis-py 7.4 and hiredis:

| Python client | Median latency, ms | Client CPU, ms |
|---|---|---|
| `get` | 0.18 | 0.13 |
| `search` for 10, and for 1,000, of 1,000 | 0.25, 4.8 | 0.16, 3.2 |
| `remember` with 200 bytes, and with 64 KiB | 3.3, 4.2 | 0.51, 0.56 |
| `write_batch` of 100, and of 1,000 | 9.7, 50 | 1.6, 13 |

For these rows the nodes and the client shared 2 of 32 AMD EPYC vCPUs of a busy machine. The [client's page](figures-of-interfaces.md#python-client) has its throughput.

`./relaymem mcp` with the local model starts in 2.8 s. Medians at its standard input and output; the recalls with the nodes on the same 2 vCPUs:

| MCP tool | ms |
|---|---|
| `remember` with a sentence, and with 64 kB | 16, 125 |
| `recall` among 200 memories | 12 |
| `recall` without a query among 200, and among 200,000 | 6.0, 11 |
| `forget` | 6.2 |
