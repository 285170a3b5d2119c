# A download replaced a good snapshot before it was loaded

Left open by the fix of [a damaged record](damaged-record-in-ram.md), which a model found by testing; it was a known issue.

**Symptom.** A node with state downloaded a snapshot that a memory error at its source had made unloadable. It halted, and could not start from its disk again.

**Cause.** It renamed the manifest, restarted its log and released its WAL once the checksums matched. Only the load that followed compared the digest.

**Fix.** The node pauses its state machine, stages the manifest, frees its state and loads the download. It renames the manifest and adopts the position only if
the digest matches. Otherwise it deletes the download and halts, and its next start finds its disk as it was. The same holds for a node without state whose
staged load met a malformed frame. A download that the log has overtaken is dropped; it used to become the latest without any load.

| Option | Verdict |
|---|---|
| Load beside the current state | Needs twice the memory. Not built. |
| Compute the digest from the stream | Deltas need a table of all records, and a second implementation of the loader whose false alarm would block every catch-up. Not built. |
| Keep the old files, and return to them after a failed load | The node has acknowledged the snapshot's position by then, so its disk would be stale. Not built. |
| Reload the own snapshot instead of halting | The applied position cannot move back within a process. Not built. |

**Tests.** `SnapshotTransferTest.nodeWithStateKeepsItsSnapshotIfADownloadDoesNotMatchItsDigest`, `StalledDownloadTest.nodeThatCannotLoadADownloadStopsAndRestartsWithItsOwnState`
and `sourceRetainsItsLogDuringALongLoad`, and their mutations in `chunk-reads.yaml`.

**Cost.** Such a node receives the log and counts for commits only after the load, not during it. It sends a request every 0.9 s meanwhile, so that the source
keeps the log. The limit of 1 GiB on that log now covers the download and the load. Not measured. The node halts at each attempt until the source has written a good snapshot.
