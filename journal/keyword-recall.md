# Keyword and hybrid recall

**Problem.** Vectors do not find identifiers. In a user's review, the right order id came first in 19% of the cases, against 100% for BM25, and
LoCoMo's turns had a recall at 10 of 49% against 60%. No filter reads the text, so a client had to download its namespace.

**Constraints.** Scores are equal on all nodes, although nodes free expired records at different times. Memories from before the upgrade count.
Forgotten words leave the disk with their text. Users who never search by text pay nothing.

## Where the terms live

All but the last were reasoned, not built.

| Option | Verdict |
|---|---|
| Term hashes in each record | A new format, so older memories lack them. About 130 bytes and 8 µs for each write of every user, on five nodes. |
| Lucene's `IndexWriter` for each namespace | Its statistics count deleted documents until a merge, so they differ between nodes. Too heavy for 37,500 namespaces. |
| The filters' postings, which the writer maintains | 35 hash-set insertions for each write, on the apply threads. A set has no frequencies, and a pinned scan could not read it without the lock. |
| Analyze the namespace for each search | 8 ms for 1,000 memories. Kept below 1 KiB of text, and for what exceeds the memory limit. |
| **Immutable segments that searches build** (7d6ef503) | Kept |

A segment covers consecutive records of the version index. A search takes the segments under the shard's lock, analyzes the newer records under its pin,
and publishes the result unless another search was first. So no search waits for another, the writer never analyzes text, and only the nodes that serve
a namespace pay for it. The writer finds a removed record by its version and stamps it with a counter. A search ignores later stamps, which gives it the statistics of its own index.
Removals during a build are exactly the pin's removed records, and are applied when it publishes.

- **Equal scores.** Document frequencies are counted at search time over the visible postings, and expired lengths are subtracted. A score is a sum of integers, and the logarithm is `StrictMath`'s.
- **Scores from 0 to 1.** Dividing by the sum of the idf keeps the order, gives `min_score` a meaning across queries, and fits the reply's fixed-point encoding.
- **Ties go to the newest**, not by id. A document's position is its version order, so ranking reads no record. By id, a common word in a million memories would read them all.
- **Bound.** Half of `max-memory`, with CLOCK eviction. The index of 1,000 texts of 220 bytes takes 290 bytes for each.

## Terms

Lucene's `LowerCaseFilter`, `WordDelimiterGraphFilter` and `ThaiTokenizer` use the JDK's Unicode data, so nodes on different JDKs could disagree. The ICU analyzers bring their own, for 21 MB of jars.

One rule serves identifiers, dates and CJK: each adjacent pair of parts within a word is a term too. Normalization must follow the tokenizer, because NFKC splits Thai's *sara am*, which its dictionary needs.
Stop words are indexed, and dropped from a query that has other terms, so `The Who` is still found.

Nothing in a word's terms depends on its neighbours, so a shared table of 2 MB caches them by the word's hash. There is no second tokenizer for ASCII.

## Fusion

Plain reciprocal rank fusion fails the first example. With two orders, BM25 ranks the right one first and the other second, the vectors do the reverse, and they tie. With 300 orders, every wrong one still matches
"order" and so has a keyword rank. The keyword rank therefore counts in proportion to the score, relative to the best, with twice the vector's weight. The right order then wins whenever the others score under half of it.
Relative to the best alone, "user food" would let any memory with "user" beat the nearest vector, so the divisor is at least the score of one unique term.

The constants were chosen by that reasoning, and not tuned. Recall at 10 through the MCP server, with 64 dimensions:

| | BM25 | Vectors | Hybrid | Aim |
|---|---|---|---|---|
| LoCoMo facts | 70.8 | 73.2 | 75.9 | 78 |
| LoCoMo turns | 60.8 | 49.2 | 65.2 | 66 |
| Order id first, 300 | 100 | 12.3 | 100 | 98 |

Those figures include two corrections that the MCP server's tests showed. Equal BM25 scores share a rank, since recency had overruled the vectors. And a word with the query's accents scores higher.

On the present analyzer, the facts give 75.8 and the turns 65.3. Other fusions were tried on XQuAD's 1,190 English questions, with its paragraphs and with its sentences as the memories, and
without the floor of one unique term. None changed the recall at 10 by more than two questions for the better, so the constants stay, and no variant was run on LoCoMo.

| Recall at 10; mean reciprocal rank | Paragraphs | Sentences |
|---|---|---|
| Offset 60, keyword weight 2 (kept) | 99.7; 96.2 | 96.1; 82.0 |
| Offset 60, weight 1 | 99.6; 95.3 | 96.2; 81.9 |
| Offset 10, weight 2 | 99.9; 96.5 | 96.1; 82.3 |
| Sum of min-max normalized scores, weight 1 | 99.9; 95.5 | 96.1; 83.5 |
| The same, weight 2 | 99.6; 96.4 | 95.5; 83.1 |

## Time

On 2 of 32 AMD EPYC vCPUs of a busy machine, where runs differ by up to a third. [The figures](figures-of-interfaces.md#keyword-and-hybrid-search) have the searches.

| Indexing 500,000 memories | Seconds |
|---|---|
| One thread | 4.9, 5.2 |
| Looking up 64 words at a time, so that their cache misses overlap | 5.1, 4.6: no gain that these runs can show |
| With one helper | 3.4 |

The rest is spread: splitting and hashing words 22%, Lucene for uncached words 17%, the builder's hash map 28%, writing 16%, merging 12%.

## One build in the background (834f48c5)

At first each search advanced the index by itself. Concurrent searches analyzed the same texts and all but one discarded the result, and nothing continued between a timeout and the retry.
With three nodes on two vCPUs and 400,000 memories, the Java client's first call ended after its 10 s.

A search that finds over 2 MB of new text now starts one `KeywordBuild`, and lends it its own thread and the idle workers. The build continues after the timeout, whose error has the progress. A step's merge now runs while the helpers
build its batches. In that setting, with other texts, the first call then succeeded after 6.9 s, while its hedge made two nodes build. The third node alone answered after 2.5 s and one `OVERLOADED`.
`SearchBenchmark 1 1000000 4 clusters keywords` with `-Dhelpers=8` answered its first search after 1.9 s on 12 vCPUs, including the loading of the analyzer (one run).

An answer without the index was rejected: BM25 needs each text's length in terms, so it must analyze all texts too. Indexing before the first search would cost those who never search by text.

## Mistakes

- The analyzer's tables were static fields at first. A node initializes all its classes when it starts, so every node would have loaded ICU.
- The first search then loaded them itself, without checking its deadline. With five cold nodes on three vCPUs, `chaos` saw six replies after 2.1 to 2.8 s; the five that it printed were keyword searches in the first second.
  A thread of its own now loads them, and a search stops waiting at its deadline.
- The benchmark's texts were random letters, in which no word is common. `hybrid_search_fraction` therefore has its own vocabulary.

## What stands in the way

- The first search of a million memories needs 6 to 8 s of CPU on each node. If the idle CPUs cannot supply that within its timeout, it still gets `OVERLOADED`. Only an index on disk would avoid that.
- Ranking reads every posting of the query's terms: 1.7 ms for a million memories. MaxScore would skip the common terms, but needs postings in order and an upper bound for each.
- A hybrid search takes five times as long as one by vector, because both rankings are 50 deep.
- Two namespaces whose indexes do not fit together evict each other.
- Only English is stemmed.
