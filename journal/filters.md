# Filters, counts and the namespace listing

Times are one thread's CPU time for 100,000 memories with 85 bytes of metadata, medians of 21, on an 8-vCPU AMD EPYC virtual
machine with a load average above 10. Two runs of the same code differed by up to 15% for metadata, and by half for the
shorter scans.

## One JSON filter for both protocols

RESP options such as `ANYTAG` or `METAGT key value` cannot tell the string `"1"` from the number, and would need a second
parser. `FILTER json` shares one parser and its messages (reasoned). A request without a filter carries null, and its scan
pays one null check for each candidate. Three alternating runs of `EngineBenchmark 300 1000 CLUSTERED`, before and after,
were too noisy to show a cost: list 2.9 to 4.0 against 3.1 to 3.5 µs, get 0.8 to 1.0 in both, and search 23 to 25 against 17 to
18, which nothing in the change explains.

The search already scores candidates in descending order of an upper bound, until no bound reaches the k-th score. Testing
the filter there keeps the result exact, and a filter that half of the memories pass costs nothing measurable (0.9 against
1.1 to 1.4 ms). Filtering after the search would return fewer than `k`.

## Testing metadata

The first version (commit f0a7fe4) ran a Jackson parser for each record and condition. It was the worst case of all new
operations, over ten times a scan by time (2 to 5 ms).

| Count, no match | Jackson | Cursor over the stored bytes |
|---|---|---|
| One condition | 55 to 62 ms | 26 ms |
| Three conditions | 118 ms | 39 ms |
| One condition, 2,000 memories with 16 kB of metadata | 19 to 21 ms | 22 ms |

The cursor relies on the canonical form in which nodes store metadata, and serves all conditions in one pass. We expected a
gain of five times and got two to three. It gains nothing on long strings, which Jackson skips just as fast. Not tried: a
binary metadata format or a secondary index, because both cost every write and memory for a feature that many never use.

`BigDecimal` was rejected for the comparison: a stored number may have 16,000 digits or an exponent beyond 32 bits.

## Counting under a pin

A long list removes duplicates at the end, because it may see a record both in the index and among the pin's removed records.
A count has no list to do that on. It classifies each removed record at the next step instead: it was missed exactly if it
sorts at or before the position where the scan resumes.

## A linearizable listing

Two things break the obvious version.

1. The read barrier waits only for the writes of the recall's namespace. A listing has a reserved namespace hash, for which
   every log entry counts. In a temporary build of the simulator that replaced each get by a listing, 600 seeds passed.
   With an ordinary hash for the listing, 42 of 100 seeds failed. `RecallTest` keeps two such schedules.
2. The 64 shards are read one after another, so a scan could see a later namespace without an earlier one. Holding all locks
   would stall the writer for the whole scan. The writer instead reports creations and drops to the running listings, which
   undo them. Without a listing, that costs one volatile read when a namespace is created or dropped.

The tables have a secret seed on each node, so a position in them cannot be a cursor for another node. Each page therefore
selects the lowest names from a full scan: 4.5 to 6.8 ms for 40,000 namespaces, one cluster's share of 3 million users.
Listing everything is quadratic: about two minutes for a million namespaces in one cluster (extrapolated). An ordered index
would fix that, at a cost in memory and on the write path.

## Logical operators (96aff941)

Eight of mem0's 14 filter forms had no equivalent, and filtering on the client ends at k = 1,000. The earlier matcher walked the metadata once and
stopped at the first failed condition, which cannot express `or`, `not` or an absent key. Now one pass records where each path's value starts, and a tree
of predicates reads those positions. The pass runs only if a cheaper condition has not decided. Operands of `in` are sorted, so 1,024 of them cost 10 comparisons.

- **Empty conditions.** A recall ignores them, but `not` of an ignored condition would select nothing, and an ignored `not` everything. So `{"not":{}}` is refused,
  like an empty `or`. A forget-all refuses every empty condition at any depth: `{"or":[F,{}]}` and `{"id":{"nin":[]}}` would delete all memories.
- **The limits on a whole filter do not apply to a logged one.** A forget-all's own `tags` are merged into its filter, which could exceed a limit after the request
  was accepted, and the entry would then be malformed.
- **A filter without new operators encodes to the same bytes as before**, so a retry across an upgrade has the same content hash. Any other needs cluster version 2 in a forget-all.

## A patch of the metadata (0d96406b)

`metadata_patch` follows RFC 7396, because clients have libraries that compute such patches. Its cost is that a patch cannot store `null`. The merge works on the stored
bytes, not on Jackson's tree: the result is replicated state, and must not change with a library's version. A result above 16 KiB is known only when the entry is
applied, so it is a status that, like `MEMORY_FULL`, is not remembered for its request id. The reference engine merges on a tree, and half of the random updates with metadata are patches.
