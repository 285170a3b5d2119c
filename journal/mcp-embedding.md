# Embedding text for the MCP server

The local model has 384 dimensions, and a cluster has 64. [The figures](figures-of-interfaces.md#mcp-recall-quality) have the data, its credits and the main
table. The figures here are the share of questions with a correct memory first / among the first 10, at 64 dimensions. The
variants that the committed study omits were computed from the same vectors by a script that is not kept.

| Method | LoCoMo facts | LoCoMo turns | XQuAD |
|---|---|---|---|
| All 384 dimensions | 45.9 / 80.0 | 20.6 / 52.2 | 86.0 / 98.9 |
| Truncation | 37.7 / 71.9 | 15.6 / 42.1 | 70.6 / 93.8 |
| Gaussian projection, a second seed | 36.5 / 71.1 | 14.1 / 41.6 | 68.6 / 92.3 |
| PCA of chat sentences, mean subtracted | 41.7 / 77.5 | 14.9 / 46.4 | 73.2 / 95.0 |
| PCA of chat sentences | 43.6 / 78.8 | 17.5 / 52.6 | 71.8 / 95.0 |
| PCA of sentences and vocabulary | 43.3 / 79.4 | 18.0 / 54.7 | 75.8 / 96.1 |
| **PCA of the vocabulary** | 44.6 / 79.1 | 20.1 / 56.1 | 77.1 / 96.8 |
| The same, mean subtracted | 44.9 / 79.3 | 20.2 / 56.4 | 77.1 / 96.8 |
| The same, mean subtracted and whitened | 44.6 / 77.9 | 20.5 / 54.3 | 78.1 / 96.2 |
| The same, mean subtracted, best 30 reranked with all dimensions | 45.7 / 79.5 | 20.7 / 55.5 | 85.8 / 98.4 |

- **Wrong guess:** we expected axes fitted on chat about personal facts to suit LoCoMo best. Single words from the model's own
  vocabulary beat them on all three sets, and need no outside data.
- Subtracting the mean gains nothing beyond noise. Without it, the projection is a rotation, so a cluster of 384 dimensions
  gets the model's own scores.
- Reranking recovers nearly everything on XQuAD, but embeds 30 texts for each recall: about 120 ms instead of 9 (estimated
  from 4 ms for each text). It gains about one point on personal facts, the main use. A larger cluster dimension does the same
  without the delay, so it was not built.
- An endpoint's model is unknown, so there are no axes for it. Truncation was at least as good as a random projection here,
  and is the intended reduction for models trained for it. No hosted model was measured.

## The runtime's defaults

- With ONNX Runtime's default of one spinning thread for each core, 561 texts took 6 s, and the process 36 s of CPU including
  its start. With one thread, 22,555 texts took 89 s of CPU: 4 ms each instead of 11 ms elapsed. The machine had 8 vCPUs and a
  load average near 10; an idle one was not measured.
- The tokenizer library queries a cloud metadata address and sends telemetry unless told not to. We found that in its bytecode
  before the first run. `LocalModel` turns it off before it loads the library.
- The packaged tokenizer truncates after 126 tokens: texts that differ only later get equal vectors. The tool's description
  said so; [long texts are now split](mcp-integrity.md).

## Mixing models

A search over vectors of two models returns plausible scores and wrong memories. Refusing to start on a mixed namespace would
lock an agent out because of one memory written by another client. A tag that names the model keeps the search right, uses the
existing tag index, and lets a count say how many memories were left out.
