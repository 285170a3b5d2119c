# MCP scored vectors that did not represent their text

Found by a model that tested the connectors.

| Symptom | Cause | Fix |
|---|---|---|
| After a brief 503, a prefix's vector was stored | Any error of the suffix request meant "not truncated" | It is an error |
| A long text that the endpoint refused was not stored | Only truncation led to a split | So do the statuses 400, 413, 422 and 500 |
| `ăn cá` scored 1.0 for `ăn cà` | Only letters unique to Vietnamese counted | Any marked word with the form of its syllables counts |
| `≠` scored 1.0 for `=` | The tokenizer drops the stroke | The symbol is read by its name |

`VectorValidityTest` shows each. Vectors that are stored already do not change.
