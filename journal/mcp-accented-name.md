# An accented name made an English fact unsearchable

Found by a model that tested the connectors. The [check for Vietnamese](mcp-misleading-vectors.md) had introduced it.

`Seán is vegan` got no vector, because one of its three words has the form of a marked Vietnamese syllable. A capitalized syllable now counts only if every
word of the text has a syllable's form. `VectorValidityTest.englishTextWithAnAccentedNameGetsAVector` shows it.

A model that tested this fix found its cost: `Bán laptop` and `Bàn laptop` got one vector again, because a capitalized syllable counts as a
name. No rule of form separates `Bán laptop Dell` from `Théo likes tea`, so such a text keeps a vector, and the model now reads a digit for each mark of its syllables.
`VectorValidityTest.capitalizedSyllablesThatDifferInToneDoNotMatch` was an expected failure, and `textWithTheToneOfTheQueryComesFirst` is new.

For `Bán laptop Dell`, the other tone now scores 0.97. The cost: `Sean is vegan` scores 0.91 for `Seán is vegan`. Stored vectors [need a reindex](mcp-upgraded-vectors.md).
