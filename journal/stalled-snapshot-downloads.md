# A stall restarted a snapshot download, or blocked its source

Found by a model that tested consensus and storage, and by one that read the timers.

**Symptoms.** A receiver that paused for 1.2 s every 10 s never finished a download of 100 MB; 1.8 s of silence of either side also
restarted it. A receiver that got no chunk stopped the leader's snapshots, compactions and backups. 512 MiB of log failed a backup.

**Cause.** The source could read only its latest snapshot, so it had to choose between postponing the next one and failing the
reader. It postponed for 0.9 s after any request, including a loss probe.

**Fix.** The store retains a replaced snapshot for each reader, until 29 s after a peer's last request or the end of a backup. Only a
request for a further chunk postpones snapshots. The receiver does not count its own pauses, and waits for a silent source as long
as a restart would cost, between 1.8 and 29 s.

The first version kept only the snapshot. Its test then showed a second download, because the source measured the log to keep from the
peer's applied position. It now measures from the snapshot in transfer.

The source first dropped that log at its next urgent snapshot, after 512 MiB. It now keeps it while the whole log fits its 1 GiB, and ends the
transfer when it drops it (`downloadOutlastsAnUrgentSnapshot`, `downloadWhoseLogIsDroppedIsNotInstalled`).

**Not fixed.** After 1 GiB of log growth a peer's download still restarts (`downloadOutlastsTheLogLimit`). Any bounded log has such a limit, unless writes wait
for one recovering node. Resuming at the common prefix of both snapshots was considered, but each starts with a new summary part, so it needs a
transfer by parts. A compaction that starts during a stall also restarts the download, once.

**Tests.** `StalledDownloadTest`.

**Cost.** Disk space for one more snapshot for each stalled reader. A long download notices a dead source after up to 29 s, and ignores other offers meanwhile.
That wait is never longer than the transfer that a switch would discard, and a source that restarts can continue it.
