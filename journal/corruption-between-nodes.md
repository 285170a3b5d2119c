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
