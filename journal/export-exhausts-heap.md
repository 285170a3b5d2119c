# An export exhausted a small heap

Found by a model that tested the connectors.

**Symptom.** In a container of 512 MiB, an export of 17 namespaces of 180 texts of 60 KB failed with `OutOfMemoryError`, and once did not end.

**Cause.** It read 200 memories of each of the next 16 namespaces ahead. The hang has no thread dump; by reading, a
[failed copy of a result](partial-command-after-heap-exhaustion.md) left a future incomplete.

**Fix.** It reads 12 memories of each namespace ahead, which together are less than one page.

**Test.** `ImportCommandTest.exportOfManyLargeNamespacesFitsASmallHeap`.

**Cost.** One more round trip for each namespace of over 12 memories. Not measured.
