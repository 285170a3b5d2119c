# Batches of updates exhausted the heap

Found by a model that tested resource limits. Forty batches of 45 KB, each of which set the TTL of 1,000 memories of the
largest size, ended nodes with 384 MiB of heap. The entries were committed, so each restart ended the same way.

- **Cause.** `Transaction` kept every merged body on the heap until the batch was stored: 98 MB for each apply thread.
- **Fix.** It stages a view of the body and the list of its updates, computes the size from their headers, and merges one
  memory at a time while it stores them. Results and formats are unchanged. The speed was not measured.
- **Test.** `UpdateBatchTest` rewrites 65 MB in a JVM with 32 MiB of heap. It ended with `OutOfMemoryError` before the fix.
- **Related.** The leader now also [bounds the bytes that its unapplied updates rewrite](update-bursts-block-cluster.md).
