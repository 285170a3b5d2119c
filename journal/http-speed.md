# HTTP speed

At saturation, HTTP served 39,000 requests/s at 114 µs of CPU each, and RESP took 15 µs. The guess was JSON: parsing and
printing floats, and encoding replies.

## Profile

The guess was mostly wrong. `bench --workload steady --protocol http --rate 12000` on five nodes, with async-profiler on
three of them (3,640 samples; 8 cores of an AMD EPYC, of which other processes took 41%):

| Work | Share of CPU |
|---|---|
| JIT compilers, 40 s after the start | 39% |
| `send`, three quarters of it to peers | 13% |
| WAL and snapshot threads | 11% |
| `epoll` and `recv` | 6% |
| HTTP framing and header checks | about 4% |
| Parsing JSON | 2.7% |
| Encoding memories as JSON | 2.1% |

The two original figures compare different loads. RESP had 4,096 requests in flight, which share read barriers, fsyncs
and system calls, and HTTP had 64. At an equal 5,000 requests/s on three nodes, after the changes below, RESP took 179 and
180 µs, and HTTP 209 and 194 µs.

## Changes

To isolate the protocol, each version ran as a one-node process with 100 memories. One client alternated between the
processes with pipelines of 32 requests, each with seven headers. The table has the event loop's CPU time per request in
µs, as the median of 20 slices of 640 requests. The RESP figures, whose code hardly changed, show the noise.

| Version (each includes those above) | get | list of 10 | search for 10 | get with vector |
|---|---|---|---|---|
| Before | 6.7 | 13.7 | 24.5 | 11.9 |
| Constant field names, fixed-point scores, and a word-wise check for escapes in place of Jackson's generator | 5.5 | 10.9 | 19.0 | 9.5 |
| A constant response head | 5.7 | 9.7 | 19.3 | 9.7 |
| The decoder called directly, and the body copied once instead of three times | 4.9 | 10.2 | 17.2 | 10.0 |
| RESP, in all four processes | 2.2 to 2.7 | 5.0 to 5.6 | 7.4 to 8.4 | |

The constant head gained nothing beyond the noise. It is in commit 24a4409, and was removed again.

## Texts that need escapes

`bench-operations` later showed 5.7 ms for a list of 50 large memories. A profile put 76% of such a reply in strings: one
quotation mark or line feed sent a whole text through a `String` and Jackson's `quoteAsUTF8`. Real texts have those, so small
replies suffered too. Now the text is copied into the reply and searched there, and the rest after the first match is escaped
eight bytes at a time, from a table that Jackson fills.

Old and new clusters of three nodes ran alternately on the idle machine. A client in C kept one request in flight on each
connection to the leader, with seven headers. One word in ten was followed by a quotation mark or line feed. The table has the
CPU time per request of the leader's loop, workers and collector in µs, as the median and range of three slices.

| Request | Connections | HTTP before | HTTP after | RESP after |
|---|---|---|---|---|
| get | 1,000 | 23 (18 to 24) | 19 (17 to 24) | 18 (16 to 19) |
| list of 10 | 1,000 | 42 (38 to 49) | 30 (29 to 34) | 22 (19 to 22) |
| search for 10 | 1,000 | 69 (60 to 73) | 48 (44 to 49) | 31 (30 to 34) |
| list of 50 with vectors, 546 kB | 8 | 4,670 (3,350 to 5,210) | 945 (884 to 981) | 192 (191 to 242) |
| repeated remember | 1,000 | 43 (38 to 50) | 39 (38 to 44) | 24 (21 to 25) |
| the same with 9 kB of text | 64 | 197 (173 to 206) | 199 (173 to 227) | 67 (60 to 71) |

What remains, from profiles:

- A get spends 47% in `send`, `recv` and `epoll`, 9% in Netty's header decoder and 3% in the JSON parser.
- A search parses its vector for about 7 µs.
- The large list spends 29% in Jackson's float printer, 33% in strings and 22% in the kernel. RESP's was not slow: 63% is the
  kernel's.
- A loop over a `char[]` for the parser's check for lone surrogates gained nothing beyond the noise (207 to 200 µs for the
  9 kB remember), needed another copy of the text, and was not committed.

## Vectors of 1,536 dimensions

`bench-operations` had never asked for vectors over HTTP. With that corrected, and with TLS and 1,536 dimensions, these operations were
furthest from a plausible limit. The figures are CPU µs over five nodes, JIT compilers included, from one run on 8 vCPUs with a load average above 20.

| Operation | Measured | Plausible limit |
|---|---|---|
| HTTP list or search of 50 large memories with vectors | 17,000 to 64,000 | 3,700 to 6,600, as over RESP |
| Batch of 10 small memories, either protocol | 11,400 to 16,000 | 7,000, as ten remembers over RESP on warm nodes |
| Filtered count of 250 memories with 1 KiB of metadata | 900 | 100, at eight bytes a step |

Each change was timed by itself in a loop, as the thread's CPU time in three alternating processes:

| Change | Input | Before | After |
|---|---|---|---|
| `JsonFloats` computes the shortest digits in 64-bit integers, without a string | ns a component | 70, 93, 76 | 24, 24, 24 |
| `VectorScanner` reads a vector in one pass | µs a search, floats' digits | 134, 110, 103 | 65, 58, 90 |
| | the same, doubles' digits, as from Python | 130, 156, 191 | 99, 87, 99 |
| Metadata is skipped eight bytes at a time (**removed**) | ns for 1 kB of numbers | 921, 1162, 923 | 258, 261, 256 |
| | of one string | 540, 1050, 527 | 384, 351, 324 |
| | of small nested objects | 1130, 678, 628 | 3392, 3326, 3350 |

- The printer's text equals the JDK's for every positive float in its range (`JsonFloatsTest` with `-Dfloat.stride=1`). In one pair of
  cluster runs, the large list went from 21,300 to 10,900 µs; a later run of 1 s gave 7,700 to 25,100 for the four large recalls.
- An earlier, noisier series gave the scanner less: 144, 125, 158 against 107, 103, 123 µs. A second number grammar was not worth 2 µs at 64
  dimensions, but is worth 40 here. It only accepts or declines, so every error still comes from Jackson.
- Word-wise skipping won only on the benchmark's own metadata. It is in commit cac6544, and commit 1feb47d removes it.
- With 1,000 HTTP batches in flight, about ten seconds of work there, 36 failed in one run. The tool does not record why.

## Not changed

- Replies were already flushed once per connection and iteration. Without pipelining, each needs its own `send`.
- The throughput at saturation was not measured again. The changes save 2 to 7 µs of 114, so it should move little.
  More requests in flight, or cheaper barrier rounds, would move it more.
