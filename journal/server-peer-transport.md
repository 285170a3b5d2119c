# Peer connections

The choices below are reasoned. `PeerTransportTest` checks their behaviour; no alternative was timed.

## Problem

A read barrier is on the path of every recall, so it must not wait behind bulk data, yet each extra connection in use
costs a system call per iteration. A closed connection starts an election at once, so the transport must not close
connections of its own accord when a peer is merely slow.

## Connections per pair of nodes

| Option | Verdict |
|---|---|
| One | Snapshot chunks queue ahead of barriers and heartbeats. |
| Barriers, appends and bulk apart | Two writes per peer in a typical iteration instead of one. |
| One per direction | Replies cannot carry TCP's acknowledgements. |
| Two bidirectional ones: control, and bulk for snapshot chunks and fetched logs | Chosen. |

Catch-up appends stay on the control connection: a heartbeat that overtook them would look like a log mismatch. The
replica limits them to 2 MiB in flight, and they delay only the follower that is behind.

## Silent partitions

After a long partition, TCP's retransmission backoff keeps a connection useless for many seconds. Closing a silent
connection would fix that, but would make a paused peer look dead. Instead the dialing side opens a second connection
after about 1.5 s of silence, and switches only once that is authenticated. The old one is closed a second later, because
the two sides finish the handshake at different times, and the later one would report a disconnection.
