# A bit that flipped between nodes was stored

Found by a model that tested disk faults, with a proxy that flipped one bit of a text on one peer link without TLS.

The receiver stored "90 mg" for the acknowledged "10 mg". After its quarantine it still supplied its log to a new lease holder,
which then served the wrong text in linearizable recalls. Frames had no checksum, so the receiver's WAL checksummed the
corrupted bytes, and the quarantine assumes that a log is right.

Every frame after the handshake now has a CRC-32C, which `PeerConnection` verifies before it decodes anything. A mismatch closes
the connection, and the replica retransmits. The length has its complement beside it: a corrupted length would otherwise make the
receiver wait for up to 32 MiB before it could verify the checksum. A checksum of entries alone would have left votes, commit
indexes and forwarded writes unprotected.

Test: `PeerTransportTest.closesAConnectionThatCorruptsAFrame`.

Cost: 8 bytes for each frame and one pass over its payload on each side, also with TLS; the time was not measured. Peer messages
have version 5. A corrupted frame from Raft's leader counts as a closed connection, and can start a pre-vote.

## A quarantined node still supplied its log

Found by a model that reran the case with a proxy that recomputes the CRC, as a model of a memory error outside the checksummed span.
With the lease holder down, a lagging candidate fetched the damaged entry from a node that was known as quarantined, and served it.

**Cause.** A round fetched the highest log of its first quorum, whoever held it. Raft has no such twin: only a leader sends entries, and a
quarantined node does not lead. The seal round shares the lease's code, and the fix.

**Attempt.** Let a quarantined node answer no candidate with a shorter log. That is one line, but 8 of the first 800 seeds with a
differing digest then made no progress after their faults had ended, as in [the earlier attempt](digest-verdicts.md#quarantine).

**Fix.** A round's reply says whether its node is quarantined. The candidate counts such a reply only once another node has reported
at least that log, or once all nodes have replied and form no quorum without it. Of equal logs it fetches the other node's. This equals a
delay of the reply, so no committed entry is at risk. All 800 seeds pass.

**Tests.** In `QuarantineTest`: `laggingLeaseCandidatesWaitForAnIntactLog` and `candidatePrefersTheIntactOneOfTwoEqualLogs`, each with a mutation;
`laggingRaftCandidatesWaitForAnIntactLog`, `uncommittedEntryOfTheDifferingNodeDelaysNoElection` and `onlyCopyOfAnEntryIsFetchedOnceAllNodesHaveReplied`.
The fix masks the mutation `differing_node_is_fetch_source`, which now removes both rules.

**Cost.** One byte in a round's reply. If a quorum needs the quarantined node and its log is the longest, the lease waits for an absent node, as Raft does.

**Open.** An entry has no checksum between the frame and the WAL, or while it is in the log in memory. A node that is not quarantined yet can
therefore send a damaged one, and so can a quarantined node with the only copy (`entryThatIsDamagedInMemoryIsNotReplicated`). A fix needs a
checksum from the entry's creation to its application, which changes the encoding that the log, the WAL and the peers share. It was not attempted.

## The last resort fetches too much: open

A model that tested the fix on real processes damaged an entry of a quarantined node, gave that node one further entry, and rebooted all machines. In two of two runs the new leader
fetched both from it and served "90 mg" for "10 mg", although a running peer had the first intact. With equal logs it fetched from that peer.

**Cause.** `QuorumRound.onQuorumConfirmed` chooses one source for the whole range.

**Not fixed.** It was found too late for a change of the consensus code and a full test run. The fix to try: fetch through the longest intact log first, and only the rest from the quarantined node.
`QuarantineTest.entriesThatAnIntactNodeHoldsAreNotFetchedFromTheLongerQuarantinedLog` is expected to fail.

The same model saw once that `quorum_problem` is null while a quarantined log blocks the election.
