# A decomposed `≠` was embedded as `=`

Found by a model that tested the MCP server.

**Symptom.** A memory with `=` and U+0338, the NFD form of `≠`, got the score 1.0 for the same statement with `=`.

**Cause.** Only composed symbols were replaced by their names, and the tokenizer drops a combining stroke.

**Fix.** A symbol and a following U+0338 are composed first. Such texts also get the [hash suffix](mcp-upgraded-vectors.md) that outdates their earlier vectors.

**Tests.** `VectorValidityTest.decomposedNegationIsEmbeddedLikeTheComposedOne`, and a row of `vectorOfAnEarlierReleaseGetsAScoreOnlyIfItsEmbeddingIsUnchanged`.

**Cost.** One more regular expression for each embedded text, and each scanned one that is not ASCII. It was not measured.

## Negations without a composed form

A model that tested this fix got the score 1.0 for `⩽`, `≪` or `⟹` with U+0338, and for `=` with U+0337 or U+20D2. NFC leaves those marks, and the tokenizer dropped them.
A symbol with a remaining stroke overlay is now embedded as "not" and the symbol, and its earlier vectors get no score until a reindex
(`VectorValidityTest.negationWithoutAComposedFormIsEmbeddedWithTheWordNot`).
