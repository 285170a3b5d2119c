# MCP stored a repeated fact twice

Found by a model that tested the connectors.

After an edit and a forget, or if the text had another id, `remember` created a second copy, and a later forget left one.
`FactWriter` looked only at the ids derived from the text, up to the first absent one. It now also looks among the closest vectors
and the newest 5,000 memories without one. `RepeatedFactTest.repeatIsFoundUnderAnotherId` shows it.

A new fact costs one more search and at least one list. That was not measured.
