# Four failures of the clients and the MCP server with unusual input

Found by a model that tested the connectors. None lost data.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A Java recall whose reply exceeded the heap was repeated for 10 s, and failed with `NO_QUORUM` | The error in the input buffer counted as a lost connection | It fails that recall, with the error as its cause | `SmallHeapTest` |
| `mcp --dir` on a link to a fleet's member refused the other clusters | The fleet was sought only beside the link | Also beside its target | `FleetCommandTest.linkToOneMemberAcceptsTheOtherClustersOfItsFleet` |
| An MCP filter with a list as `tags` got an internal error | A tag was added before the cluster had validated the filter | Such a filter is sent unchanged | `SelectionTest` |
| The Python client failed a page with an integer of over 4,300 digits in metadata | The limit of `int` for strings | It converts through `Decimal` | `test_results.py` |
