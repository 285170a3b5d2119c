# `cluster up --hosts` sent tokens unencrypted

Found by a model that read the documentation.

**How it showed.** Beyond loopback, `cluster up` and `fleet up` required tokens but used no TLS, with only a warning in the nodes' logs.

**Cause.** Only tokens followed from the hosts.

**Fix.** A new cluster with such a host uses TLS unless `--no-tls` is given, as with `fleet configure`. A node's own configuration without
`security.tls` still starts with a warning: it cannot be told from one that `--no-tls` wrote, and existing nodes must start after an upgrade.

**Test.** `ClusterCreationOptionsTest`.

**Cost.** A script that creates such a cluster for clients without TLS needs `--no-tls`.
