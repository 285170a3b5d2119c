# Idle connections to the peer port took all descriptors

Found by two models, which tested the environment and resource limits.

**Symptom.** As many connections to the peer port as the descriptor limit, with no credential and no input, took the descriptors that are reserved for
files. A node that then read a snapshot for a backup halted with "Too many open files".

**Cause.** Each accepted connection was kept for 5 s, and nothing limited their number.

**Fix.** At most 128 accepted connections may be unauthenticated. Beyond that, the node closes the oldest one of the address with the most.
Refusing the newest instead would let 128 idle connections lock out the real peers.

**Test.** `PeerPortLimitTest`.

**Cost.** A flood from a peer's own address, or from over 128 addresses, can delay that peer's next handshake. Established connections are not affected.
