# An import resumes only on request

**Problem.** After a piped `import --overwrite` had failed, the next pipe with the same first lines resumed after them. A text that was stored in
between stayed, with exit status 0. It was the sixth defect of one design: the command guessed from the input whether the user meant a new import or the
rest of an old one ([1](import-rerun.md), [2](import-rerun-from-a-pipe.md), [3](import-rerun-after-a-stopped-producer.md),
[4](import-rerun-after-eviction.md), [5](import-rerun-deletes-update.md)). The same input can mean either, so every guess is wrong for some user. A file had the same defect.

| Option | Verdict |
|---|---|
| Refuse a repeated prefix with `--overwrite` too | Not built. One more case in the comparison of pipes, and files stay wrong. |
| Refuse whenever a checkpoint exists, until the user chooses | Not built. It needs two options, and stops every script that repeats an import until it succeeds. |
| Copy a pipe to an unlinked file, and resume only with `--resume` | Chosen |

A pipe is now a file: it is validated before the first write, and its checkpoint is found by the SHA-256 of its whole content. Deleted: the hash of each
line, the comparison with earlier pipes, and the checkpoints that outlived 20 imports.

**Costs.**
- A rerun without `--resume` stores a memory that was forgotten after the first run had stored it. That is what any new import does.
- A pipe needs temporary space for its content, and stores nothing before its end.
- It is parsed twice, as a file is. 100,000 piped memories with vectors took 8.8 and 8.6 s, against 7.1 and 6.9 s with 1da26b19, alternately, with the command and three nodes on two AMD EPYC vCPUs. A first run on cold nodes took 11.6 s.

**A side effect, found on paper.** At `MEMORY_FULL`, small lines after the rejected one are still stored. Only the resumed window put them back in order, so a plain
rerun would have changed the list order. The import already forgot those lines again if it had no checkpoint. It now does so whenever it can move the checkpoint to the rejected line.

**Tests.** `ImportCommandTest.pipeWithOverwriteStoresItsTextAfterAFailedImportOfTheSameLines`, `newImportAfterAFailedOneKeepsTheOrder`, and `ImportRerunTest`.
