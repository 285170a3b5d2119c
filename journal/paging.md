# Paging under writes

A list runs from the highest version down, and the cursor of release 0.1.0 was the last version and id. A write gives its
memory a new version, above the cursor. On three real nodes of that release: remember three memories, list two, update the
oldest, and the second page is empty. The history checker had modelled exactly that behaviour, so it never objected.

The goal: every memory that exists throughout is returned, on any node; a loop that writes what it reads ends, and sees each
memory once. Only the chosen option was built.

| Option | Verdict |
|---|---|
| Page by id or by creation | Exact, but the documented order is by version. |
| Pin the first page's state on the node | Ties the cursor to one process, and returns forgotten memories. |
| Read the front again until nothing is new, as the exporter did | Never ends for a loop that updates what it reads. |
| A second pass, by id, over what changed since the first page | Ends, but shows such a loop every memory twice. |
| The returned ids in the cursor | Unbounded. A Bloom filter's false positives would lose memories. |
| One previous version in each record | Exact for one write; a second write loses the position. |
| Every version of the last minutes | Unbounded for a hot memory, and cursors would expire. |
| A bounded history of versions in each record | Chosen. |

## The design

All pages are sorted by each memory's version at the first page's index. A rewritten record keeps up to 12 earlier versions:
the first, the latest 8, and 3 between. Its position is the highest kept version at or below that index. Dropping a version
can only lower a position, so it can cause a repeat but no omission, and only 4 lower positions exist. The first version
separates old memories from new ones, which is why every list ends.

The dropped version is the one whose neighbours have the closest ages. That keeps the last version before a burst.

| Test | Result |
|---|---|
| 60 memories; the loop rewrites each 1, 3, 8, 9 or 50 times as it reads it; 20 lists in a row | No repeat |
| 40 memories; each is rewritten at random about 10, 100 or 1,000 times during one list | 40 to 70 results; none over 4 times |

Rewritten records are not indexed by their old position, so a page has to read them. Reading all of them for each page
would make an updating loop quadratic. The cursor therefore carries the previous page's index and the highest position of a
rewritten memory that is still to come. A page that does not reach that position reads only the writes since the previous one.

| 100,000 memories, pages of 100, HTTP from Python, 3 nodes | p50 / p99 of a page, ms |
|---|---|
| No writes | 3.2 / 9.1 |
| The loop updates each page that it reads | 2.8 / 8.0 |
| 100 random updates between pages, the quadratic case | 11.4 / 34.2 |

Each run returned each memory once. All times here are from an 8-vCPU virtual machine at a load average near 20.

A page with a low `min_index` on a lagging node could pass the position of a memory that the node lacks. The previous
page's index therefore raises `min_index`. A linearizable page must not be held to it: its node has all writes of the
namespace, but may have applied fewer of the others.

## Cost

A memory that was never rewritten has no history, and its image and digest are those of the release. Six spare bits of the
flags byte extend versions to 54 bits. Commands of format 2 record no history, because replicas replay them from different
snapshots. A full history took 32 bytes in a run of 400,000 writes; 97 is the maximum.

I had guessed 100 ns for each write. Two engines in one thread, alternating over 40 rounds of 20,000 replacements with full
histories, in median CPU time for each write:

| Encoding | Without history, ns | With, ns |
|---|---|---|
| LEB128, byte by byte; one run | 3,837 | 4,448 |
| The same bytes through `Long.expand` and `Long.compress`; five runs | 4,201 to 4,479 | 4,573 to 4,881 |

## Repeats after more than 8 rewrites

Found by a model that tested the engine: a memory that was rewritten constantly appeared up to 5 times in one list.

**Cause.** Its history had dropped its version at the first page's index, so it fell to a position that the cursor had yet to reach.

**Limit.** Any memory can become hot after the cursor has passed it, or before. With a bounded record and a bounded cursor, two such runs end in
the same state. So a list in version order needs unbounded state, or a repeat, or an error.

**Fix.** Every replica applies every write, so each keeps the last 32,768 dropped versions of a partition in a ring buffer, `DroppedVersions`. A page
takes a missing position from there, on any node. If the buffer has wrapped or a snapshot was loaded since the first page, the page fails with
`VERSION_MISMATCH`, a code that released clients know. It fails when it first sees the memory: if it skipped it, a node that knows the position could take it as returned.

The cursor prefix `duplicates:` selects the former behaviour for the rest of the list. `export` and the MCP server, which remove duplicates, add it after the error.
Cursors of earlier releases keep that behaviour too, because their pages may have passed an exact position.

| Option | Why not (reasoned) |
|---|---|
| The error without the buffer | One memory with 100 writes a second would fail nearly every list that lasts 0.1 s. |
| Hashes of the returned ids in the cursor | Every memory that was ever rewritten needs one, so a large namespace overflows it. |

**Tests.** `PagingTest.memoryThatIsRewrittenConstantlyIsReturnedOnce` was an expected failure. `pageFailsIfTheNodeLacksADroppedVersionUnlessDuplicatesAreAllowed`
checks the bound, and `ReindexTest.scanContinuesWhereAPageWithoutDuplicatesFails` the fallback on real nodes. `PagingModelTest` and the simulator's invariant now
require the exact order until an error. The test of 1 to 5 appearances now sends the prefix.

**Cost.** Up to 12 MiB of heap. A rewrite compares two histories, and a page with such a memory reads the buffer once. Neither was timed. A long list beside a hot memory can now fail.
