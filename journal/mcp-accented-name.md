# An accented name made an English fact unsearchable

Found by a model that tested the connectors. The [check for Vietnamese](mcp-misleading-vectors.md) had introduced it.

`Seán is vegan` got no vector, because one of its three words has the form of a marked Vietnamese syllable. A capitalized syllable now counts only if every
word of the text has a syllable's form. `VectorValidityTest.englishTextWithAnAccentedNameGetsAVector` shows it. The cost: a mixed text whose only marked
syllables are capitalized gets a vector that ignores their accents, as for any name.

A model that tested this fix found its cost: `Bán laptop` and `Bàn laptop` get one vector again, because a capitalized syllable counts as a
name. `VectorValidityTest.capitalizedSyllablesThatDifferInToneDoNotMatch` is expected to fail.
