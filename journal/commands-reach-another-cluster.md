# Commands acted on another cluster at the same address

Found by a model that tested fleets, and extended by a model that read the code.

**How it showed.** With one fleet stopped and another on its ports, `fleet backup --dir` of the first saved the second's memories,
`fleet compact` erased nothing, and `fleet migrate` handed the second off. All exited with 0. With two of five nodes deleted from the
fleet file, `compact` and `migrate` succeeded without them. `compact --dir`, `declare-current`, `token revoke` and the data commands
had the same fault.

**Cause.** At most the node id and the cluster name were compared, and every fleet has a `c1`.

**Fix.** `AdminClient` takes a `NodeIdentity`: name, cluster id, slots, node id and node count. It compares the status with it before
each command. The id comes from the nodes' `config.json`. `token revoke` compares each confirmation with its target.

**Rejected.** A cluster id in the fleet file: running nodes of earlier releases refuse an unknown key, and each restore would change the
file. A fleet on separate machines always has its own tokens, so there a majority of the listed nodes supplies the id.

**Test.** `FleetIdentityTest`.

**Cost.** One status request before each operator's command. The status has the new field `slots`. An address that changes its owner
between those two requests, or under a running `mcp`, is not noticed by this check.
