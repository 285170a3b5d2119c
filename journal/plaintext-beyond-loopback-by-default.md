# A configuration without TLS started beyond loopback

Found by a model that reviewed the documented limits.

**Symptom.** A hand-written file with tokens but no `security.tls` started on any address, with one warning in the log. Tokens and memories then crossed
the network in clear.

**Cause.** Nothing told a forgotten `tls` from an intended absence.

**Fix.** Such a node refuses to start unless `security.allow_plaintext` is `true`. `--no-tls` writes that key.

**Test.** `SecurityFilesTest.nodeBeyondLoopbackOmitsTlsOnlyIfItsFileAllowsThat`.

**Cost.** Existing nodes beyond loopback without TLS need the key at the upgrade. Earlier releases refuse it as unknown.
