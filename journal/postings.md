# Postings for selective filters

**Problem.** A filter made a large search slower, not faster. In 1,000,000 memories of 384 dimensions, a user's review measured 254 ms for a
filter that matches 0.1%, against 4 ms in PostgreSQL with a B-tree. One that matched nothing ran into the timeout. With fewer than k matches the
cutoff never rises, so the search scored every vector exactly before it tested the filter, in steps of 64 slots.

**Constraint.** Namespaces that are small, or never filtered, must pay almost nothing.

## Options

| Option | Verdict |
|---|---|
| Index all tags and metadata values on every write to a large namespace | Reasoned: 15 to 45 bytes and about two cache misses for each value, also for users who never filter |
| Indexes that users declare | Reasoned: replicated state, a new API, and a slow default |
| Add the metadata values to each slot's Bloom signature | Reasoned: with 6 values, 64 bits pass 1% of all records, and the scan stays linear |
| Hashed buckets of lists in version order, read by the existing scans | Reasoned: cheap, but a union needs a merge in each scan, and a rare value can share a bucket with a common one |
| **Build a field's postings when a scan has had to test it** (d6cc2b90) | Kept |

Postings change no result, so each node decides alone, and no format changes. A reader registers the field. The writer indexes it from the newest
record down, with the freeing of garbage and 8 records for each write. One number, the lowest indexed version, tells each write whether it must
update the postings. Readers ignore them until they are complete, so the build takes no lock. A partition without postings pays one emptiness test for a write.

A list is an unordered hash set of records, the structure of the id table. A scan copies all its candidates in its first step, at most 65,536. The pin
then keeps them readable, so there is no position to resume at, and a union needs only a set. Every candidate is tested against the whole filter: a hash collision,
an array element that `eq` does not match, or a record with over 64 values costs time, never a wrong answer.

A search scores the candidates exactly, without codes. That took 0.45 µs each, against 0.027 µs for a slot of the scan, so it uses postings below a
32nd of the slots. A list uses them while the matches are fewer than √(limit × memories), where reading the version index becomes cheaper.

## Results

`SearchBenchmark 1 1000000 384 clusters`, medians in ms of one run each, on 2 of 32 AMD EPYC vCPUs of a busy machine. The release is 1da26b19 with
the new filter operators. "Range" is the same selection by `lt`, which has no postings. It shows what the changes to the scan gain alone: the two passes, the
filter before the exact score, and steps that grow to 2,048 slots while the cutoff excludes most.

| Recall | Release | Range | First request | With postings |
|---|---|---|---|---|
| Search, 10% match | 99 | 27 | | Not used |
| Search, 0.1% match | 147 | 39 | 87 | 0.45 |
| Search, one match | 662 | | 308 | 0.004 |
| Search, no match | 686 | 213 | 305 | 0.003 |
| Count, 0.1% match | 108 | | | 0.18 |
| List 10, 0.1% match | 1.0 | | | 0.25 |
| Count by a 5% tag | 11.2 | | | 3.8 |

The cost, in 400,000 memories of 64 dimensions, two runs each:

| Postings | A replacement, µs | Bytes for each memory |
|---|---|---|
| The release | 3.7, 3.7 | 743 |
| None | 3.2, 2.3 | 743 |
| One key with 1,000 values | 3.9, 3.4 | 755 |
| One key with unique values | 4.6, 4.1 | 786 |

## Expired memories in lists

Each page of the version index now holds its latest expiry time, in 6 bytes that two counters did not need. A list or count skips a page whose time has passed.
A removal does not lower that time, since it would have to read 64 records. A list therefore still visits the expired records of a page that holds, or has held, a permanent one.

## What the tests missed at first

The random test of `PostingsTest` passed with `relocateRecord` removed: its writes never fragmented memory enough for the compactor to move a record.
`postingsFollowMovedRecords` fails without it.

## What remains

- The first request on a field scans, on each node and after each restart: 0.2 to 0.3 s for a million.
- Ranges and times have no index, and two conditions are not intersected.
- Postings stay until their namespace is deleted or the node restarts. A 17th field gets none.
- They do not count towards `max-memory`.

## Later: a bound, and smaller namespaces

An array of 60 unique values takes five times its memory's size in postings, so they now have a budget of a quarter of `max-memory`. The field that grows beyond it is freed
in the steps of its build, and is not built again: rebuilding it would only repeat that.

Through the network, a filter that matches 0.1% of 1,000 memories with 1,536 dimensions took 613 µs of CPU, against 263 without a filter and 101 in PostgreSQL. The cutoff never rises, so the search
refined and parsed every record. Metadata keys now get postings from 256 memories on, and it takes 72 µs. Tags still need 4,096, because the main job's lists would otherwise build them.
