# Fewer writes that wait for others

Three rules made one user's writes wait for another's. Each result must still equal that of applying the entries one by one.

## A tenant at its total

A write that could exceed the total of its prefix ran alone, after all earlier entries and before all later ones. It needs only the exact sum of that prefix.

| Option | Verdict |
|---|---|
| Refuse by a lower bound of the sum, without any order | Reasoned: an earlier pending write of the tenant can shrink the sum by an amount that is unknown until it runs. |
| The leader admits few such writes at a time | Reasoned: it protects the others, but the tenant would get `OVERLOADED` instead of its quota's error. |
| **Count submitted and finished writes for each total** (8e8a1fa5) | The rule for running alone, within one prefix. An expiry or a slot move can change any total, so beside one the write still runs alone. |

A scratch program submitted 400,000 remembers of 300 bytes to 50,000 namespaces and a tenant with 64, and applied them on two threads, on 2 of 32 AMD EPYC vCPUs of a busy machine. Medians of five runs, in µs a write; the build before ran twice.

| The tenant's share of the writes; its total | Before | After |
|---|---|---|
| 10%; distant | 2.8, 2.3 | 1.8 |
| 10%; reached | 4.6, 2.3 | 1.6 |
| 50%; distant | 2.5, 2.3 | 2.1 |
| 50%; reached | 5.2, 4.3 | 3.1 |

The machine's speed differed between the runs, so compare within a column. At half of the writes, the chain of the tenant's own writes is the limit. The same commit stopped decoding such a write on the replica's thread; that was not timed by itself.

## A write behind a forget by filter

The next write of the slot stayed at the head of its partition's queue, and so blocked a 16th of the namespaces. It could not step aside, because request ids enter their table in log order, and each write evicts from it.

Now it does that part in order, with a preliminary result as the forget itself has, and then waits in a second queue (dc1bff07). That is right only if the table will keep its result whatever the namespace holds. So a metadata patch, which can be too
large, and a write under a quota still block, and so does a retry, whose first result may be preliminary.

An expiry of other slots that overtakes such a write must not raise the time up to which *all* slots have expired: the waiting write can store a memory that expires earlier, and a listing would then skip its namespace. `InterleavingTest` did not
catch the removal of that rule, so `expiryThatOvertakesAWaitingWriteDoesNotHideItsMemory` exists. That test and `QuotaTest`'s model passed 119 further seeds.

## Updates beside a large memory

The leader [estimates what updates rewrite](update-bursts-block-cluster.md) by the largest memory of their hash slot, which needs no lock. If that exceeds 1 MiB, it now reads the namespace's own maximum (329fe98d). It only *tries* the lock, and
otherwise keeps the slot's figure: a batch of updates to large memories is a small command, but holds the lock for tens of milliseconds, and the replica's thread must not wait for that.
