# A replaced machine demoted its replacement

**Found by** simulator seed 28,368, which failed the liveness check.

**How it showed.** Node 3's replacement had rejoined, and was one of only three current nodes. After the faults had ended it logged
`DISK_SUPERSEDED` and became `unverified`, which ended the quorum.

**Cause.** Disk generations were counted for each node id. The replaced machine kept running, and had taken a generation whose random half
was above the replacement's. Node 2 knew of no replacement, adopted that generation from it, and passed it on.

**Fix.** The pair of machine generation and disk generation is ordered by the machine first. A node that learns of a replacement resets that
node id's disk generation, and does the same to the value in a message that names the earlier machine. The count of overrides stays,
because the quarantine depends on it. Nothing relied on the dropped value: the machine generation already excludes every disk of
the earlier machine, and a replacement starts `stale`. A node of an earlier release does not reset, and can still cause the demotion.

**Test.** `MovedDiskTest.abandonedRejoinOfAReplacedMachineDoesNotDemoteItsReplacement`, with a mutation for each half of the rule.

**Cost (reasoned).** If the replacement's volume is later moved to the host of the replaced machine, and that host still has its witness, the
volume can start `stale` instead of `unverified`.

**Not fixed.** An abandoned start of the *same* machine on another disk [still demotes it once](moved-disks-and-forks.md). A second phase, in which
a generation supersedes others only after its first `Rejoin` has committed, was rejected on paper: a start can be abandoned in that phase
too, and the intact disk cannot tell that from a completed rejoin without a quorum, which is what `unverified` waits for.
