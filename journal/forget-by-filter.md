# Forget by filter

A loop that lists by filter and forgets each result is neither atomic nor repeatable under one request id.

| Option | Verdict |
|---|---|
| The leader evaluates the filter and logs the ids | Not exact: earlier entries may be unapplied. The entry has no size bound. |
| Several entries, each with a part | Not at one index. |
| Keep the filter as a tombstone and delete later | The count, the digest and `max-memory` need the scan at that index anyway, and every recall would test tombstones. Not built. |
| Log the filter, and evaluate and delete while applying | Chosen. |

The log holds the filter's JSON with sorted tags and conditions. A retry over the other protocol therefore has the same
content hash, and the request parser also validates the entry.

## Empty conditions

A recall treats `null`, `{}` and `[]` as no condition. For a deletion, `{"created_at_ms":{"lt":null}}` from an unset variable
would then delete everything, so each of them is refused, at any depth. Two more paths led to an unfiltered forget-all: an
empty tag list, which RESP cannot express, and `?tags=x` in the URL, which the server ignored. The clients have separate
methods that refuse the first, and the server refuses the second.

## Cost

The step is not bounded. CPU time of the writer on an 8-vCPU virtual machine at a load average near 20, with 64 dimensions:

| Memories in the namespace | Metadata filter without a match, ms | Tag that half of them have, ms |
|---|---|---|
| 100,000, first use in the JVM | 271 to 299 | 108 to 140 |
| 100,000, third use | 9 to 12 | 44 to 48 |
| 1,000,000 | 67 to 117 | 447 to 689 |

Prefetching the index entries of 16 deletions at a time gave 483 and 520 ms for the last case, within the noise, and was
dropped. On three real nodes, deleting 500,000 of 1,000,000 answered `OUTCOME_UNKNOWN` after 1.2 s, applied once, and caused one
election. Deleting 50,000 of 100,000 took 374 ms and caused none. A filter that matches everything detaches the namespace
instead: 104 ms for 500,000. The deletion has since been divided into steps: see `parallel-apply.md`.

## A mistake

The first version omitted the call that ends a namespace's changes, because a partial deletion cannot empty it. That call
also schedules the namespace's expiry, so a namespace whose permanent memories were forgotten was still counted after its
last memory expired. The random model test missed it; `namespaceExpiresAfterItsPermanentMemoriesAreForgotten` does not.
