# Restored nodes accepted a revoked token until the node with the kept list started

Found by a model that tested the restore runbook.

**How it showed.** Only node 5 kept `revoked-tokens.json`, and the tokens files were outdated. While nodes 1 to 4 ran, a token that was
revoked after the backup downloaded all memories with `backup create --local`.

**Cause.** A node trusted its list once a majority had reported, which assumes that only a minority lacks a revocation. After a restore,
all nodes but one can.

**Fix.** A node with `restored-from.txt` and without a checksum of its list needs reports from all peers, or a majority and a current disk.
A disk from `init-node` becomes current only with all nodes, or by the operator's declaration.

**Test.** `LostRevocationsTest.restoredNodeServesOnlyStatusUntilAllPeersHaveReported` and `restoredNodeThatHasBeenCurrentNeedsOnlyAMajority`.

**Cost.** If a machine is missing after a restore, `recover declare-current` needs a token that is added while the node runs.
