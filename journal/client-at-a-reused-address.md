# Clients took an address for a cluster

Found by a model that tested the clients.

**Symptom.** After an address passed to another cluster of the fleet, running clients listed that cluster's namespaces twice and
omitted the others. By reading, an unrelated cluster at one reused address would also have received writes.

**Cause.** Neither client checked what answered. A listing has no key, so the wrong cluster did not redirect it.

**Fix.** `CLUSTER INFO` states the cluster's id, slots and addresses. Each connection and each discovery checks them first.

| Rule for an unknown id | Verdict |
|---|---|
| Always refuse | Every restore would need a restart of all clients. |
| Trust the first node of each cluster | That node can be the foreign one. |
| A majority of its members is at the known addresses | Chosen. A cluster that takes over most addresses at once looks like a restore. |

Nodes of earlier releases lack the fields, and are not checked.

**Tests.** `AddressChangeTest.refusesAnotherClusterAtOneAddressButFollowsARestore` and `listingFailsInsteadOfAskingOneClusterTwice`; `test_addresses.py`.

**Cost.** One round trip for each new Python connection. A running client does not follow a restore to other addresses.
