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
- Backups do not hold the set. A restored cluster with an outdated tokens file accepts the token again, so status, a metric and an
  alert name every outdated file.
