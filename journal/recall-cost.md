# The cost of a recall on its loop

## Where the time went

Release 1da26b19, `steady --rate 200000`, two CPUs for each node on 12 of 32 AMD EPYC vCPUs of a busy machine, 25.4 µs a request. Shares of the nodes' CPU, from async-profiler:

| Work | Share |
|---|---|
| Vector scans | 15.5% |
| Verifying the checksums of returned records | 5.4% |
| Parsing and admitting requests | 5.4% |
| Sending replies | 4.8% |
| Encoding replies | 3.8% |
| Scans of lists | 3.5% |
| Estimating a recall's cost, with its own lock and lookup | 2.3% |
| Computing hash slots; reading clocks | 0.6%; 0.5% |

**Wrong guess:** that the seven hashes of the namespace, the allocations and the clock reads matter. Each is under 1%. Most samples are the first access to a cache line, and they move to the next reader when one is removed.

Of the fixes between f513f7e and 1da26b19, the record checksum is the only one that shows on this path. A bisection on 32 vCPUs at 450,000 requests/s agrees: 2 µs of the 2.5 that were added came with partitioned applying and probes, before c1a6d1b.

## Changes

| Change | Measured by itself |
|---|---|
| CRC-32C as the record's checksum, instead of the digest's hash (2cc2beec) | The table below. In profiles, verifying fell from 17% to 11% of the engine's recall time. |
| The cost estimate runs inside the recall (2cc2beec) | It removes the second lock and lookup. The cache misses remain, so the gain is below its 2.3%. |
| No boxed vector in the scan (966666c7) | Half of a loop's allocation, and about 6% of its CPU |
| RESP is decoded from an unchecked view, and short integers without a string | 3.78 to 3.68 µs for gets, and 9.88 to 9.72 µs for the mix; one pair each, [side by side](failover-warm-up.md#the-trap-limits-stay-0) |

| ns for a cached record | 280 bytes | 550 | 4,380 |
|---|---|---|---|
| komihash, as the digest uses | 34 | 56 | 501 |
| CRC-32C of a new buffer for each record | 50 | 41 | 121 |
| **CRC-32C of a cached buffer over 2 GiB of the address space** | 28 | 32 | 141 |
| CRC-32C of a copy in an array | 44 | 65 | 190 |
| Agrona's CRC-32C, which needs `--add-opens` in every JVM | 19 | 31 | 115 |

A write now computes both, because the digest keeps its hash. A second checksum that omits the vector was not built: it costs 4 bytes for each record, and at 64 dimensions a list has prefetched most of the vector anyway.

## A boxed vector

The loop allocated 2,700 bytes a request with a node's JVM options, and 1,300 with the default trap limits. The difference vanished whenever a profiler was attached, which recompiles the code. A profiler that was loaded at the start showed one
`float[]` for each 16 memories in `computeBounds`: 5 KB a search, in all of 9 starts.

The Vector API's static factories return no exact class. If the type profile is mature when the kernel is compiled, each call on their results gets a guard, and without traps its slow path keeps the box alive. A start
without that profile was the rare good one.

| Attempt | Starts that allocate |
|---|---|
| Use no converted vector as a receiver | 9 of 9 |
| Broadcast from a loaded vector | 8 of 9 |
| Add the result to `FloatVector.zero` | 14 of 18 |
| **Begin the last expression with a `static final` vector** | 0 of 18 |

## No gain

A young generation of 16 MiB instead of 256, to keep allocation in the cache: 7.91 against 8.17 µs in one pair, which is within the noise.

## Repeats under load

At 700,000 requests/s on 32 vCPUs, 22% of the probed recalls were repeated, and handing entries to the apply threads earlier halved that. A follower waited 0.4 ms for a commit, but then answered even if the commit had arrived
and only applying it was late. It now also waits for that (c296a63b). The effect was not measured by itself.

## What stands in the way

In a profile of one loop, the engine has 59%, and 30 of those are the scan. Parsing and admission have 14%, and nothing in them has more than 2%. A recall's reply is copied twice before the kernel copies it; the second copy is under 1%.
