# `token revoke` made the tokens file unreadable for release 0.1.0

Found by a model that tested the operator's tools.

**How it showed.** In a half-upgraded fleet, the old nodes kept accepting the token, loaded no new one, and could not restart.

**Cause.** The command wrote version 2 of the file before it contacted any node.

**Fix.** It contacts the nodes first. If one lacks the endpoint, it leaves the file unchanged and names the remedy. A stopped node's
release is unknown, so the file still changes then, and that node must be started with the new build.

**Test.** `SecurityFilesTest.revocationKeepsTheFileReadableForANodeWithoutThatEndpoint`.

**Cost.** The file changes after the requests, so a few seconds later if a node does not answer.
