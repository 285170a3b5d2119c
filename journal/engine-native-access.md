# How the engine reads native memory

## Problem

In the first profile of `steady` at saturation, 14 s after start, C2 still took 11% of the nodes' CPU, and
`MemorySegment`'s bounds check was the second largest leaf, at 7.3%. The engine addresses memory through one segment that
spans the address space, so that check protects nothing.

## Options

| Option | Result |
|---|---|
| `MemorySegment` accessors, as at the tag `baseline` | Each access inlines about twenty methods. |
| **Agrona's `UnsafeApi`** | One intrinsic for each access. It needs `--add-opens`. |

## Result

The bounds check left the profile, but C2's share stayed at 11.7%, and the samples moved to the neighbouring loads. They
had been cache misses, attributed to the nearest frame: a wrong guess. Other work shared the machine during these runs,
so **no gain in throughput was shown**. The change stays because code that is not yet optimized makes far fewer calls,
which is reasoned, not measured. An alternating run of both on an idle machine should decide whether to keep it.
