# Repeats, stale vectors and reindexing in the MCP server

The first release treated its namespace as its own. A repeated `remember` erased tags and metadata. A text that another client
had edited still scored 1.0 for the old text. `讨厌芹菜` scored 1.0 for `讨厌榴莲`, and so did `Loves 🍕` for `Loves 🐕`.
`--reindex` stopped at a rejected text, reordered the list and replaced an application's vectors. Against the server of f513f7e,
23 of the 25 cases of `RepeatedFactTest`, `VectorValidityTest` and `ReindexTest` fail.

## Repeats

A repeat reads the memory, merges, and writes with `if_version`; a conflict repeats those steps. The longer lifetime wins.
Comparing the expiry with this machine's clock would shorten a TTL under clock skew, so the comparison uses the update time
of the merging write. If the memory with the default id now holds another text, the repeat takes the id with a suffix.

## Which vectors are valid

| Option | Verdict |
|---|---|
| Embed every hit again | It needs no stored state, but costs up to ten requests to an endpoint for a recall, and cannot tell a stale vector from an application's. Kept, with a cache, for memories without a fingerprint. |
| A hash in the metadata | The metadata belongs to the application. |
| A hash in the low bits of the vector | It would survive a change of the tags, but alters the vector, and does not fit few dimensions (reasoned). |
| **A tag with a hash of the vector and of the text** | Chosen. It costs 44 bytes a memory. |

The local tokenizer loses text in four ways:

- Unknown words become one token. Refusing every such text would have excluded each fact with an emoji, so symbols get their
  Unicode names: the two `Loves` texts now score 0.43. Other unknown words leave the text without a vector.
- It drops combining marks, so `がき` equals `かぎ`, and `dưa` equals `dừa`.
- It spells Cyrillic letter by letter, without an unknown token: `Любит чай` scored 0.70 for `Боится собак`. The threshold of a
  third of the words is a judgement, not a measurement.
- It truncates after 126 tokens. A long text is now halved until its parts fit. **Wrong guess:** any word boundary would do.
  With those, `dog` did not prefer the 16-sentence text that ends with a beagle; with sentence boundaries it does. The
  table of recall quality comes from `ReductionStudy`, which still truncates; the effect on it was not measured.

Texts without a vector match by their words, in the client, among at most 5,000 candidates.

## Keeping the list order

A list is ordered by version, and every write sets the version.

| Option | Verdict |
|---|---|
| An update that keeps the version | Our first plan. Pins and delta snapshots decide by the version whether a record is new, so it needs a second index in every record (by reading). |
| Vectors in a second namespace | It changes no memory, but filters do not apply there, and a forget by another client would leave the embedding behind. |
| **Rewrite every newer memory, oldest first, with its `updated_at_ms`** | Chosen. Versions change, so an application's pending `if_version` fails once. |

The order is wrong while the writes run, so all embedding precedes them, and a shutdown hook waits for them. Batches would be
atomic, but memories of one version are listed by id. A memory that another client writes during that phase stays behind those
that are rewritten after it.

A status does not say whether the text or the configuration is bad: both can be 400, and a bad text can be 500. After a
failure, the reindex sends a text that worked before. LangChain4j's client hides `Retry-After`, so the JDK's client replaced it.

## Cost

Medians of 300 alternating calls with the local model, on three nodes, on 8 vCPUs that other builds shared:

| | f513f7e | Now |
|---|---|---|
| `remember` of a new fact | 15.2 ms | 17.4 ms |
| `recall` among 300 memories | 10.8 ms | 14.4 ms |
| Resident memory | 228 MiB | 236 MiB |

A text of 64,000 bytes takes 3.0 s. Reindexing 308 memories took 5.0 s, including the start.
