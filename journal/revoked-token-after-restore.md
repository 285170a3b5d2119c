# A token that was revoked after a backup worked after the restore

A documented limit. A model checked its argument that no fix exists.

**Symptom.** With an outdated tokens file, a cluster that was restored from a backup accepted a token that had been revoked since.

**Cause.** The restore took revocations only from the backup and the new data directory, and the runbook moved the old directory away.

**The argument was too strong.** The other clusters of a fleet hold the revocation, and so does any surviving disk of the lost cluster.

**Fix.** A cluster that is created in the place of a lost one in a local fleet, with or without a backup, copies the lists of the fleet's nodes. The runbook
for separate machines copies the old list into the new directory, where `init-node` keeps it. `init-node` does not ask other clusters: it has no token,
and a list from an unauthenticated source could revoke valid tokens.

**Still open.** If no list is kept and the tokens file is outdated, the restore's inputs equal those of a cluster in which nothing was revoked. Only
refusing all earlier tokens would be safe, which would break every restore with the same tokens.

**The argument in full.** Take two histories with the same backup and the same outdated tokens file. In one, token T is revoked after the backup; in the other it is not.
Then every disk of the cluster is lost. The restored nodes have equal inputs in both, so they give T the same answer. Accepting it is this defect. Refusing it means refusing
every token at every restore, since T is any token. A fix therefore needs a further input:

| Further input | Why it is no fix |
|---|---|
| New tokens at each restore | The tokens are shared by the fleet, so the loss of one cluster would lock every client out of it until each has a new secret. |
| A copy of the revocations beside the tokens file | That directory is read-only under the systemd unit and in Kubernetes, and an outdated file may come from configuration management. |
| The other clusters of the fleet | Used on one machine. A single cluster has none, and a restore that waits for them makes clusters depend on each other. |
| Tokens that expire | They bound the time, but the token still works until then. |
| The operator's own tokens file, on which `token revoke` ran | It lists the revocation, and installing it is the documented step. A node cannot tell that its file is not that one. |

**Test.** `FleetRevocationsTest`. `LostRevocationsTest.restoreKeepsTheListThatWasCopiedFromTheLostCluster` covers the runbook's step, which
needed no code. `restoredNodeRefusesATokenThatWasRevokedAfterItsBackup` is an expected failure.

**Cost.** None.
