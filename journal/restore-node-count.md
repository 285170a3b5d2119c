# A local fleet's member could not be restored with another node count

Found by a model that tested the operator's tools. `cluster up --restore FILE --nodes 5` in the directory of a three-node member failed with
`hosts must have 1 or 5 addresses, got 3`, although no `--hosts` was given. Nothing was changed.

`LocalFleet.createDefaultOptions` copied one host for each node of the fleet file. It now passes one if all are equal. With different hosts the error
remains, because the new nodes' addresses are unknown. A new cluster without `--restore` uses the same method.

`FleetMemberOptionsTest` fails without the fix. The tester's script, from 3 to 5 nodes and back, now holds. There is no cost.
