# MCP stored a fact twice after another client's edit

Found by a model that tested the connectors.

If another client had edited a memory to a text, `remember` of that text stored a second copy, and a `forget` left one. The search for a repeat read the
closest vectors and the memories without the model's tag, but the edited memory has the tag and the vector of its former text. The search now also reads
the newest 5,000 memories with the tag. `RepeatedFactTest.repeatIsFoundInAMemoryThatAnotherClientHasEdited` shows it.
A new fact costs up to 25 more pages; the time was not measured.
