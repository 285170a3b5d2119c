# Leader transfer and graceful stop

## Problem

SIGTERM closed the sockets, which is a crash to everyone else. For a lease holder, writes stopped until its lease had expired.

## Decisions

- **Any node takes the transfer command**, and repeats a request to the leader until its own view shows the result. The request
  names the epoch, so a late copy cannot depose the successor. Rejected, reasoned: an endpoint on the leader only, which makes
  every caller find the leader and race with elections.
- **The successor relays the resignation.** Its lease request and the holder's resignation travel on different connections. A
  node that gets the request first refuses it and raises its epoch, then ignores the resignation as old, and supports the former
  holder for the rest of the lease. This came from reading the code, and `resignation_not_relayed` reproduces it. Raft's votes do
  not depend on a lease, so Raft needs no relay.
- **A successor must have applied nearly everything.** Having received the log is not enough just after a restart, which is the
  normal case in a rolling restart (reasoned).
- **A draining node closes connections instead of refusing requests.** A refusal costs the Java client a token of its retry
  budget, and a closed connection does not (reasoned from its code).
- **`/health` stays 200 until the port closes.** A 503 before that would help load balancers, but would contradict the recalls
  that the node still serves.

## Result

One run of `steady` at 3,500 requests/s with 30,000 memories, on 8 cores of which other work used 60%. No request failed.

| Longest write gap | SIGTERM, two stops | SIGKILL |
|---|---|---|
| Lease holder, 1 s lease | 30 and 45 ms | 1,102 ms |
| Raft leader | 40 and 72 ms | 144 ms |

## A reboot of the last node of a quorum

With two of five nodes down, a third that stops gracefully and reboots loses its witness, and the cluster waits for a fourth node.

| Option | Verdict |
|---|---|
| A marker of the graceful stop on the disk | A copy of the disk has the marker too. |
| Peers A and B store the state at which C stopped, and vouch for it | Unsafe, on paper: C restarts, commits with D and E while A and B are cut off, and then boots from a copy made at the stop. A, B and the copy lack that write. |
| The same, but C counts only after it has revoked the voucher on A or B | C could then not restart while A and B are down, so two failures would stop a cluster that tolerates them today. |
| Warn | Chosen. SIGTERM is too late for an operator, so the status warns for as long as the node is needed. |
