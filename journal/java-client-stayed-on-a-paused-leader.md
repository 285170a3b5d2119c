# Large writes kept the Java client on a paused leader

Found by a model that tested the clients. The fix for [slow links](large-requests-on-slow-links.md) had introduced it.

**Symptom.** With a write of 64 KiB every 180 ms, the client left a paused leader after 12.9 s, and 15 small writes timed out.

**Cause.** Every large flush that the local socket accepted counted as progress, so the node never became silent.

**Fix.** `TransferTracker` queues the unanswered uploads, and only the oldest one's progress counts. The next gets its time when its
predecessor is answered; ignoring it would have repeated a buffered upload on a slow link.

**Test.** `TransferTrackerTest`. **Cost.** One queue entry for each unanswered upload.
