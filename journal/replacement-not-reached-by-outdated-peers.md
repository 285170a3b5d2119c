# A replacement machine was not reached by peers that knew only its old address

Found by a model that tested the operator's tools. The case of the wiped node was a documented limit.

**Symptom.** After a restore, peers whose `node.json` listed a replaced address never connected to the replacement, and the cluster waited for it.
A wiped node whose list had only replaced addresses could not join.

**Cause.** Only the node with the higher id dials. The other one's probe reached it, but was closed after the hellos, before any message with
the new address.

**Fix.** Both nodes keep a probe as their connection if its sender's generation is above the one that the receiver knows. The hellos hold both
numbers, so the nodes agree. The first message then teaches the receiver the address. Keeping every probe was rejected: two nodes could adopt
different connections, and a closed one counts as the end of a process.

**Test.** `NodeInitializationTest.replacementMachineReachesAPeerWhoseFileListsItsOldAddress` and `wipedNodeJoinsAlthoughItsFileListsOnlyReplacedMachines`.

**Cost.** None. No format changed.

**Remaining.** If that connection ends before the receiver has loaded its data and read a message, it knows the generation but not the address, until another peer
connects or it restarts. Two replacements that each know only the other's old address need a third node. Both follow from the code, and were not run.
