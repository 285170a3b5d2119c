# Opening the data of a release

The fixes changed what applying an entry does: eviction leaves fingerprints, and a write first expires its namespace. After an
upgrade, each node replays the WAL from its own snapshot index.

| Option | Verdict |
|---|---|
| Apply released entries under the new rules | Not built. A node with an older snapshot would keep fingerprints that another has already dropped, and the digests would differ. |
| Require a compaction before the upgrade | Not built. A crashed or forgotten node could not be opened. |
| An entry's format version selects its rules | Chosen. The rules of command version 2 stay in the engine. |

`cli/src/test/fixtures` holds three data directories, their witnesses and a backup of f513f7e, in `shadow` and in `raft`, with
the release's own answers. One node compacts midway and one serves the backup, so that the nodes replay different parts of a WAL
with evictions, expiry and changed settings. To get evictions without a wait of 10 minutes, the first 2,500 writes ran 20
minutes in the past under libfaketime. The `raft` fixture records 143 memories and 663 repeats: 504 successes, 150 failed
conditions and 9 expired ids.

The fixtures of c1a6d1b come from the same generator, which also sets `max-memory` by command, gives a memory its times, and
forgets by tags. The generator as of c1a6d1b made those of f513f7e.

The first run of the c1a6d1b fixtures got one `REQUEST_ID_EXPIRED` where the generator had recorded a result. The test was
first relaxed to accept that for every repeat, which would have hidden a lost table. c1a6d1b, started on the same fixtures hours
later, gives the same 665 answers as the current code: it evicts the oldest result, one of the 2,500 forgets that fill
its partition. Expecting exactly that one failed, since the number of evictions depends on the number of entries before the repeat.
The test now allows an eviction only for those forgets, and expects the first result for the other 615 writes.

## 1da26b19

This release treats a restart with the clock 20 minutes ahead as a step
of the clocks, which should age no request id. The generator therefore deletes the clock anchors, so that the offset counts as downtime. A third of the old ids are not
UUIDv7, so their evictions leave fingerprints. New as well: a forget by metadata filter, a given expiry time, a fingerprint retention, a
valid and a revoked token, and the tokens file from before the revocation. The test installs that file, so only `revoked-tokens.json`, or the backup's
list, can refuse the token. Each fixture has 124 memories and 667 repeats: 512 successes, 147 failed conditions and 8 expired ids.
