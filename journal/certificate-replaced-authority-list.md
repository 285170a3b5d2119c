# `certificate` undid the first step of an authority's rotation

Found by a model that tested credentials.

**How it showed.** After both authorities were listed on all nodes, `certificate` left only the new one in a node's `ca.pem`. That node
refused its peers at their next connection, and two of three nodes formed no quorum.

**Cause.** The command always wrote `ca.pem`. It also read only the first certificate of the authority's own file, whether or not the key
matched it.

**Fix.** An output file that lists the authority is kept, and one that lists several others is refused. A new one gets the authority's whole
list. The issuer is the certificate that matches `ca.key`.

**Test.** `SecurityFilesTest.newCertificatesKeepBothAuthoritiesOfARotation`.

**Cost.** The command no longer removes the old authority, and refuses a `ca.pem` that it cannot parse.
