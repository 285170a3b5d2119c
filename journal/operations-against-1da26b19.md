# Each operation against 1da26b19

**Question.** Does any operation take over 10% more CPU time than in the release?

**Method.** `bench-operations --dimensions 64 --transports tcp` ran both builds at the same time, each on its own half of the vCPUs, because the machine's speed changes by the minute. All operations ran once: RESP on 16 and 16 vCPUs of an idle machine,
and HTTP with 10 pipelines on 6 and 6 of a busy one. The suspects among the pipelined ones then ran three times on 6 and 6, with the halves swapped in the second. TLS, 1,536 dimensions and HTTP with 1,000 connections were not compared.

**The noise is as large as the question.** Of the first 84 pairs, 19 were over 10% worse and 21 as much better; the geometric mean of the ratios was 1.00. An unchanged small list gave ratios from 0.70 to 1.05.

| Ratio of CPU time, in three runs | RESP | HTTP |
|---|---|---|
| Small get, in six runs | 0.96, 1.11, 1.03, 1.05, 1.15, 1.24 | 1.23, 1.06, 0.81, 0.88, 1.15, 0.89 |
| Large get | 0.91, 1.11, 1.14 | 1.00, 1.16, 0.94 |
| Small list | 1.00, 1.05, 0.70 | 1.21, 1.05, 0.79 |
| Large list | 0.86, 1.29, 1.04 | 0.86, 1.04, 1.01 |
| Small update | 0.99, 1.19, 1.14 | 0.90, 0.83, 1.19 |
| Large update, before the last change below | **1.32, 1.10, 1.17** | 0.97, 1.02, 1.20 |
| Small filtered search, before its change | 1.15, 1.03, 1.11 | 1.14, 1.05, 1.13 |
| The same after it | 0.53, 0.49, 0.53 | 0.63, 0.67, 0.66 |
| Small filtered count | 1.04, 1.14, 0.99 | 0.89, 1.07, 1.04 |
| Large filtered count | 0.48, 0.52, 0.56 | 0.62, 0.54, 0.67 |
| Namespaces, five names | 0.61, 0.48, 0.59 | 0.80, 0.94, 0.98 |

With all changes and 5 s instead of 2 for each operation, RESP gave 1.06, 0.78 and 0.74 for a small update, 0.66, 0.90 and 0.90 for a small get, and 0.94, 0.93 and 1.17 for a large get. **A large update gave 1.02, 1.10 and 1.14**, so it may
still be about 10% slower. The engine's part of it is now faster than the release's (7.1 and 8.3 µs against 10.0 and 8.6), so the rest lies outside the engine; where was not found. No other operation that was repeated exceeded 1.10 in all its runs.

## Changes

These operations were furthest from the cost of the bytes that they need. A scratch program timed the engine alone, with a node's JVM options and the benchmark's memories, as the best of 12 to 30 rounds.

| Operation | Cause and change | µs before | After |
|---|---|---|---|
| Search with a metadata filter | Such a filter is tested outside the lock, so the first step could not raise its cutoff, and scored 64 records for 5 results. Where testing the whole namespace fits one step of 0.1 ms, it now runs under the lock. | 16.8 | 4.0 |
| Namespaces | Each of the 128 shards was a step, with a lambda and a check of the deadline. The rest of the 50 µs is the hand-off to a worker and the barrier. | 13.2 | 5.8 |
| List with that filter | It loaded 64 records whatever its limit, and compiled the filter through streams and a regular expression. | 3.6 | 2.3 |
| Count with that filter and 1 KB of metadata | Skipped values are now read eight bytes at a time. Short metadata gains nothing, and still takes 100 ns a record. | 330 | 157 |
| Update of 9.5 KB | Merging copied 45 KB through temporary arrays, and now copies each field once. | 12.0, 10.5 | 8.7, 9.3 |
