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

**Test.** `FleetRevocationsTest`. `LostRevocationsTest.restoreKeepsTheListThatWasCopiedFromTheLostCluster` covers the runbook's step, which
needed no code. `restoredNodeRefusesATokenThatWasRevokedAfterItsBackup` is an expected failure.

**Cost.** None.
