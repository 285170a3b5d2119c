# `init-node` on a replaced disk could lose acknowledged writes

Found by a model that read the documentation and the code.

**How it showed.** While its peers were stopped or unreachable, or their certificates were not trusted, `fleet init-node` formatted a
replaced disk as `current`. With a lagging node, it formed a majority that lacked acknowledged writes.

**Cause.** The command took the absence of an answer for proof that the cluster is new.

**Fix.** A formatted disk is the oldest possible copy, so `init-node` now records it as `unverified`, and the rule for old disks applies.
`cluster up` and `fleet up` format all disks of a new cluster id together, and still record `current`. The check for running peers sends
plain HTTP, which a TLS port answers with an error, so it depends on no certificate.

**Rejected.** Peers that remember each formatted disk, or a node that demotes itself when a peer has a history. Both fail if the lagging
node has never run: it and the formatted disk are then exactly a new cluster with one node absent.

**Test.** `NodeInitializationTest`.

**Cost.** A new or restored cluster on separate machines first serves when all its nodes have run for 5 s. With a node absent, or restored
from another file, a majority no longer serves by itself; it needs `recover declare-current`.
