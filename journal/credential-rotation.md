# Rotating credentials

**Problem.** Every credential was read once. A new cluster secret split the nodes during their rolling restart, a running MCP server
kept a revoked token, and `cluster status` dropped the TLS error and printed only "unresponsive".

| Option for the secret | Verdict |
|---|---|
| Keep the previous secret in memory | One step, but a node that restarts meanwhile is cut off. Not built. |
| One secret on each line of the file | Existing files can hold wrapped base64 or a comment, and each line would become a valid secret. Not built. |
| Prove one secret and accept two | Needs three steps on all nodes. Not built. |
| A second file, and a proof for each secret | Chosen. Two steps, and any node may restart at any time. |

- Open connections stay. Closing a peer connection looks like the end of a process, and would start an election.
- After `UNAUTHENTICATED`, the client reconnects only if its file holds another token. A wrong token still fails at once.
- A key and its certificate cannot be replaced together. The self-test refuses the mixed pair, and the next poll loads both.
