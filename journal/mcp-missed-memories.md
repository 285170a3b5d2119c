# An MCP recall missed memories without a warning

Found by a model that tested the connectors.

A memory that a reindex embedded between the vector search and the word scan was in neither. The search now comes last; this
race has no test in the suite. An edited memory was noticed only among the newest 100. A recall now checks 5,000, and says if there
are more. `VectorValidityTest.editBehindManyNewerMemoriesIsFound` shows that.

A recall reads up to 25 pages instead of one. That was not measured.
