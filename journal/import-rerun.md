# A rerun of an import revived memories and changed the order

Found by a model that tested the connectors.

**Symptom.** A rerun stored the memories that had been forgotten since the interruption. After `MEMORY_FULL`, it left 162 of
1,000 ids at another index of the list.

**Cause.** The rerun knew only whether an id existed. Small lines after the failed one were stored already, and so stayed older.

**Fix.** A checkpoint holds the latest window and the seed of its request ids. The rerun skips earlier lines and repeats those ids,
so it gets the first results, and the existing order check rewrites what overtook the failed line. Without a checkpoint, a full
cluster makes the import delete the later lines that it has just created.

**Rejected on paper.** Request ids derived from the file leave 8 bytes a line for ever, and disable a deliberate second import.
Continuing after the last line that exists would stop an import from restoring one forgotten memory.

**Tests.** `ImportCommandTest.rerunKeepsTheOrderAndRevivesNothing` and `rerunFromAPipeKeepsTheOrder`. Pipes have
[their own fix](import-rerun-from-a-pipe.md).

**Cost.** One more read of the file, and one fsync for each window. A repeated id ends a window. Not measured.

Two more cases were fixed later: [a stopped producer](import-rerun-after-a-stopped-producer.md) and [a late rerun](import-rerun-after-eviction.md).
