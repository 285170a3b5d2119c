# A repeated `token revoke` revoked the replacement token

Found by a model that tested the operator's tools.

**How it showed.** After a revocation that a paused node did not confirm, a new token got the same name. The repeat that the error
asked for revoked it too.

**Cause.** The command selects valid and revoked tokens by name, and a new token could take a revoked name.

**Fix.** `token add` refuses such a name. A file that already has both still revokes both, because a leaked token must not survive the
command.

**Test.** `SecurityFilesTest.newTokenCannotTakeTheNameOfARevokedOne`.

**Cost.** A rotation that reuses names needs new ones.
