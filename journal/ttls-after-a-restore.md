# TTLs after a restore: why no fix exists

Two known issues make a TTL wrong after a restore. This is an argument by a model that no implementation avoids them. [Another model checked it](review-of-tests-after-1da26b19.md#the-two-arguments-that-no-fix-exists) and found that it holds.

**What a restored cluster knows.** The backup's bytes, and the clocks of its own machines. Uptimes say nothing about the time since the backup, because the machines
are new or have rebooted. The old cluster may be gone.

**What is promised.** A memory with the TTL T is present before T has elapsed, and absent from a second later on, however wall clocks were stepped.

## Clocks that are ahead

In both runs, a memory gets a TTL of an hour at 12:00, and the backup follows at once.

| Run | Restore, true time | The new machines' clocks | Required |
|---|---|---|---|
| X | 12:01 | Two hours ahead: 14:01 | Present |
| Y | 14:01 | Right: 14:01 | Absent |

The backups and all readings are equal, so any deterministic cluster answers alike, and is wrong in one run.

## A backward step shortly before the backup

In both runs, the clocks step from 12:10 to 12:00, a memory then gets a TTL of 15 minutes, and the backup follows at once. The new machines' clocks are right and read 12:20.

| Run | The step | True time of the backup | Elapsed | Required |
|---|---|---|---|---|
| X | Corrected clocks that were ahead | 12:00 | 20 minutes | Absent |
| Y | Was the error | 12:10 | 10 minutes | Present |

The old machines' uptimes and wall clocks read the same in both runs, from their boot on: in X everything happened ten minutes earlier. So whatever they
could have stored in the backup is equal. Here even the premise "the new clocks are right" does not help.

## What would help, and why it is not built

Only further input separates the runs: an operator who states the true elapsed time, or a trusted time source at the backup and at the restore. The second is what
"synchronize the clocks" already asks for. An option for the first would be needed exactly when nobody knows that a clock is wrong.

The choice that remains is which run to get wrong. In the first case the cluster trusts the new clocks, since the alternative is that no downtime ever counts. A wrong result
there loses nothing, because the backup can be restored again with corrected clocks. In the second it [keeps the memory](reverted-step-ended-ttls.md), for at most the step.
