# A second check of three limits

A model that had not written these arguments checked them by reading. None has a fix.

| Limit | Argument | Verdict |
|---|---|---|
| A request id that f513f7e had evicted applies again | [Request ids](request-ids.md#eviction) | Holds. No file has a trace of that id, so it equals a new one. Refusing it means refusing every id without a time. |
| New UUIDv7 ids are refused in a period for which the clocks were once wrong | [Request ids](request-ids.md#uuidv7-ids) | Holds for bounded state. Only an exact record separates a new id from a retry in one second. The refusal applies nothing, and its message names a form of id that works. |
| With two of five nodes down, the reboot of a third ends the quorum | [Graceful stop](graceful-stop.md#a-reboot-of-the-last-node-of-a-quorum) | Holds. The two running nodes and the third disk look the same if that disk is an old copy and the absent nodes have its last write. Serving would lose that write with one faulty disk. |
| So does a quarantine of the only copy of a write | [Quarantine](digest-verdicts.md#quarantine) | Holds. Serving either spreads a state that a majority contradicted or drops a committed write, so an operator decides. |

The first three have tests that are expected to fail, which the README's known issues name. The last has none.
