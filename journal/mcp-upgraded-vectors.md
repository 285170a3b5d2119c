# Vectors of c1a6d1b ranked wrongly after the upgrade

Found by a model that tested the last fixes. The [digits for tones](mcp-accented-name.md) had introduced it.

**Symptom.** c1a6d1b stored `Léa can drive`. After the upgrade, that query ranked a new `Léa cannot drive` first, without a warning, and `--reindex` embedded nothing.

**Cause.** The local model's input changed for such texts, but their tags did not, so the old vectors counted as current. Two more changes had that
effect: a symbol that decomposes, such as `≠`, is now read by its name, and more Vietnamese texts get no vector.

**Fix.** The text hash of these three kinds of text has a suffix. Their old vectors are outdated: they match by words, a warning counts them, and `--reindex`
embeds them. A new model tag would have outdated every vector. Tags of an endpoint's model are unchanged: it now splits a text if it refuses the longer probe,
but the old vector is still its embedding of that text.

**Tests.** `VectorValidityTest.vectorOfAnEarlierReleaseGetsAScoreOnlyIfItsEmbeddingIsUnchanged` and `ReindexTest.embedsATextWhoseEmbeddingHasChangedSinceAnEarlierRelease`.

**Cost.** One `--reindex` after the upgrade. A recall splits each scanned text that is not ASCII into words, which was not measured.
