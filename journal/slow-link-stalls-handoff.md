# A slow link kept a handoff in `sealing`

Found by a model that tested consensus. A second one found the variant with dropped large packets.

**Symptoms.** Raft's leader lacked 10 MB of the legacy log and fetched them at 16 Mbit/s. The cluster accepted no write in the 45 s
observed, while 94 MB crossed that link. With an MTU mismatch at Raft's leader, four healthy nodes waited as long.

**Cause.** `LegacyFetch` repeated its request for 256 KiB every 60 ms, so duplicates filled the link. The round then timed out and
discarded the queued replies. Only whole messages counted as progress, and a leader never gave up a fetch.

**Fix.** The transport reports the bytes of a frame that has been incomplete for 20 ms. They restart the round's timeout and suspend
the retries, also for a lease candidate. A Raft leader that is still fetching after 0.9 s resigns in favour of its source, which
needs no fetch, or of any follower if the fetch has stalled. A longer timeout would only have moved the limit to a lower rate.

**Wrong guess.** The simulator's first slow link had one queue, so the source's acknowledgements waited behind its fetch reply and it
never qualified as a successor. Real nodes have two connections, and so has the model now. Where a congested link still delays those
acknowledgements by 300 ms, the fetch ends at the link's speed.

**Tests.** `SlowLinkTest`, and the mutations in `slow-links.yaml`. The resignation hid the mutations `hung_download_ignored` and
`failed_download_ignored`, so their scenarios in `SnapshotTest` now have variants in which no successor exists.

**Cost.** One more Raft election in a handoff whose fetch takes over 0.9 s.
