# float16 and int8 vectors

**Problem.** RAM sets the number of machines. A memory with 1,024 dimensions and 220 bytes of text took 5,581 bytes: 4,096 for the vector and 1,024 for its two codes. The target is 1,600.

## Options

| Question | Option | Verdict |
|---|---|---|
| Whose is the type? | A parameter of the cluster, like the dimension | Reasoned: it would enter the hello, the WAL's manifest and the backup's header, and could never change |
| | **Each vector's**, in two spare bits of its dimension; a replicated setting selects it for new writes | Kept. Old data needs no conversion, and a change races with nothing. |
| Who rounds? | Each replica, when it applies | Reasoned: the log would stay float32 |
| | **The node that encodes the command** | Kept. The content hash is still that of float32, or a retry after a change of the setting would be a conflict. |
| What does a search read? | The existing index beside the record | 2,550 bytes for int8, or 2,000 with only the coarse codes |
| | The index as the only copy, with the record's vector in two 4-bit halves | Reasoned: the fastest, but pins, checksums, digests and snapshots all need a record that is whole and immutable |
| | **The records themselves**, through the version index (3d3be063) | Kept: 1,513 bytes, and no new structure |

## Precision

`VectorTypeStudy`: recall at 10 against float32, for 1,524 questions over 5,880 LoCoMo turns, by all-MiniLM-L6-v2. Some hosted models have one very large component, which the second column imitates.

| Type | As embedded | With 1.5 added to one component |
|---|---|---|
| float16 | 99.98% | 99.91% |
| int8, one scale (not committed) | 99.59% | 96.52% |
| int8, a scale for each 64 components | 99.64% | 98.60% |

The 60 further bytes buy two points. A scale has 17 significant bits and is rounded down, so a stored value is exact in float32, and an export and import changes nothing.
float16 has one power-of-two scale, since a valid float32 vector could otherwise become infinite or all zero.

## The scan

A float32 SIMD pass bounds each score within about 2e-5, and only the best are decoded and scored exactly, by the same code as float32. The Vector API of JDK 25 has no float16, and no
byte species narrow enough for every CPU. Both kernels therefore load 32-bit lanes, extract the codes by shifts, and permute the query instead. Subnormal float16 values are read as normal ones,
and the bound covers that error: subnormal float32 operands are slow on some CPUs.

Searching 1,000 × 1,024 takes 330 µs with int8, against 103 µs with float32's index. The wrong guess was that twice the bytes would cost twice the time.
The records of one namespace are scattered, and this machine reads such 1 KB pieces at under 4 GB/s, against 9 GB/s in sequence. No order of loads changed that much (one run each, µs):

| Loads before the kernel | Batches of 32 | Of 8 or 4 |
|---|---|---|
| Each vector's ends, then its lines (kept) | 313 | 308 |
| The first lines only | 389 | 386 |
| The first lines, then eight at a time | 297 | |
| Line by line across the vectors | 292 | 334 |
| One queue of all lines | 266 | |

## A consumer that depended on exact values

The MCP server tags a memory with a hash of its vector, to notice another client's change. A rounded vector no longer matched, so on such a cluster it would have given no memory a score. Reading its code showed that; no engine test could.
It now hashes the rounded vector. If only that hash differs, as after a change of the type, it embeds the text again and compares.

## Short vectors have the index too

At 64 dimensions the record's header cost as much as its vector, and a search of 1,000 took 76 µs against 11. The index is small there, so up to 128 dimensions it now
holds the decoded values of all types. `SearchBenchmark 300 1000 64`, one run each: 9.0 µs for both, and 575 bytes a memory (490 before) against float32's 760.

For 1,024 dimensions the index would add 512 to 1,044 bytes, and the target of 1,600 has 7 to spare. That search takes 288 µs: 53% loading 1.1 MB, which is 7 GB/s,
and 26% in the kernel. Its limit of 122 µs is above float32's 103, which reads 4 bits of each component. Storing the high and the low 4 bits apart would halve the bytes (reasoned).

## Subnormal int8 vectors

A subnormal scale has few bits, so rounding it down clamped the largest code: 2e-43 became 1.78e-43. Rounding it up to any value would let a second encoding choose another scale.
It is now the next power of two, with an error of at most 1/127.

## What stands in the way

- That scattering. Keeping a namespace's records together in the allocator would give up to 2.4 times.
- Existing memories are converted only by rewriting them.
