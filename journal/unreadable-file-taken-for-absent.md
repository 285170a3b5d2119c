# An unreadable file was taken for an absent one

Found by a model that read the code for twins of a storage bug.

**Symptom.** If the attributes of a file could not be read, `token add` and the creation of a cluster replaced the tokens file or the
authority, a directory counted as holding no cluster, and a fleet's new member could get no tokens or TLS. `token revoke` skipped a stopped
node whose directory it could not access, and succeeded. The last two follow from the code, and were not run.

**Cause.** `Files.exists` returns false on every error.

**Fix.** `PathChecks.isPresent` returns false only for a missing file, and otherwise fails with the error. The token store keeps
`Files.exists`, because there an error counts as an empty disk, which accepts the fewest tokens.

**Test.** `UnreadablePathTest`, with a symbolic link to itself.

**Cost.** None.
