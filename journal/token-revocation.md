# Revoking tokens

**Problem.** `token revoke` only edited a file. On f513f7e, with one node's copy in mode 644, which a node refuses to load, the
command succeeded, that node kept accepting the token, and `cluster status` showed nothing.

| Option | Verdict |
|---|---|
| Refuse all tokens while the file is unreadable | A half-written copy becomes an outage, the operator cannot read status, and an old readable file still leaks. Not built. |
| Commit revocations in the log | Needs a quorum. A restarted or cut-off node accepts the token until it has applied the entry. Not built. |
| Each node stores a growing set, the command asks every node, and peers exchange the set | Chosen |

- A cut-off node can serve `min_index` recalls, so no quorum can speak for it. The command fails and names it.
- The set is the first frame of each peer connection, so a wiped node has it before any data.
- Revoked tokens are left out of the map that requests already use, so a request does no further work.
- The tokens file keeps the revoked names and hashes. Without them, a failed command could not be repeated.
- `token revoke --file` on a file whose nodes are unknown now edits it and fails. This breaks scripts, but success has to mean
  that the token is refused.
- A command cannot revoke its own token: the first node would pass the revocation on, and the others would refuse the command.
- Status, a metric and an alert name every outdated file.

## Revocations that a node has lost

With an outdated tokens file, a restored cluster accepted a token that was revoked before the backup, and so did a wiped node
until a peer connected. That node serves no recall, but a revoked operator token could have declared it current.

The backup's header now has the set, and a restore stores it before the snapshot. For a node that has lost its disk:

| Option | Verdict |
|---|---|
| Wait for one peer | That peer may have lost its disk too. |
| Wait for peers at every start | A node that reboots alone would show no status when the operator needs it most. |
| Answer `UNAUTHENTICATED` meanwhile | Clients take it as final, although another node would serve them. |
| **Answer `RECOVERING` until it and the peers that reported form a majority, or until it has rejoined** | Chosen, for an empty, damaged or detectably old disk, and for a damaged revocation file. |

That alone would lock the operator out if only stale nodes survive, because replacing a machine needs a token. So a token that
is added to the file after the start is accepted.

[A missing list and an old disk without a witness](revoked-token-after-lost-list.md) were covered later. A revocation that was made after
a backup is not in that backup.
