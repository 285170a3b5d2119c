# The write gap after a killed leader

## Problem

Writes stopped for 56 to 70 ms when `main-job` killed the leader. The election is 8 ms of that, by the nodes' logs. For the rest, the dead process still has its sockets: the kernel
closes them only after it has freed the process's pages. In `/proc/PID/smaps` of a busy node, 350 MiB were small pages, and about 260 of those were the C library's arenas with the log's chunks.

## Options

| Option | Verdict |
|---|---|
| **Cut the chunks from huge pages** (730b3087) | Chosen. Each chunk is unmapped by itself, so a few live chunks pin no whole page. A log below 16 MiB stays in small pages, which keeps small nodes small. |
| `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | [No effect](tail-at-high-rates.md) |
| A thread with its own descriptor table, whose socket closes when that thread exits | Not built. It needs a further connection to each peer, and a JVM thread that must never log or open a file. |
| A child that shares the address space, so that it does the freeing | Not built. It would look like a second node to `ps` and to the OOM killer. |
| A silence timeout below 120 ms while the cluster is busy | Not built. It would save at most the remaining 20 to 30 ms, and a host's pauses are as long. |

## Result

On 32 idle AMD EPYC vCPUs, the longest gap was 29 ms at 850,000 requests/s and 43 ms at 1,000,000, in one run each.

On three vCPUs of a busy machine, five such nodes still took 35 to 78 ms from `kill -9` to the end of a connection, with 150 MiB in small pages and 690 in huge ones. `/proc/PID/task/*/stack` showed
`__zap_vma_range` and `tlb_flush_mmu` throughout. A node of many GB will reach the silence timeout first.

**Wrong guess: that the gap decides a run.** Recalls go on during it, except on namespaces with an undecided write. What decides is the backlog afterwards, on [four nodes that are 75% busy](applying-beside-recalls.md).
