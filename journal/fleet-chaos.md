# Chaos for a fleet that changes

**Problem.** Slot moves and membership changes had met faults on real processes only in [one-off scripts](check-of-moves-and-membership.md): without partitions, without concurrent writers of a namespace, and
below 2,000 requests/s. `chaos` itself had no packet loss, no zones and no node that only its clients lose. [The manual](../docs/internals/chaos.md#a-changing-fleet) describes `chaos fleet`. The rejected options were reasoned, not built.

| Question | Choice | Rejected |
|---|---|---|
| One run or two | A second scenario that shares the workload and the checks | Moves inside the migration's run: seven of its checks assume one order of indexes and fixed members, and each seed would lose its plan. |
| Network faults | nftables in a network namespace of the run's own | The TCP proxy of the peers: it has fixed members, no client ports, and cannot lose a packet, so a leader never sees a retransmission. `tc netem`: the kernel lacked it. The delay line: one thread would copy every packet. |
| Order of indexes | Only within a namespace | One order for each cluster: a repeated write returns its earlier owner's index, so a reply does not tell which cluster assigned it. |
| "Killed at each step" | The real command, killed after each new kind of line | Hooks in the commands: they test the steps that their author thought of, and not the process. Random times: most would hit the JVM's start. |
| A killed node that a command is removing | It stays down | A restart, which can race with the deletion of its files. |
| Cutting clusters off | Drop the HTTP and UDP ports of one cluster | Only the other clusters' packets: they come from the same address as an operator's. |

**Wrong guess: faults would hit moves by themselves.** At 4 MiB/s, a move of the small data ended within a fraction of a second. The rate now follows the load, and a fault prefers a cluster that is moving.
16 of 65 faults then began in such a cluster.

## Runs

All shared 20 of 32 AMD EPYC vCPUs with other work, at the lowest priority and a load average near 45. The first has 2 clusters, 4 nodes and one moved node; the others have the full size.

| Seed | Requests/s: recorded + background | Time | Faults | Killed commands | Recorded requests; background answers | Result |
|---|---|---|---|---|---|---|
| 1 | 500 + 200 | 110 s | | 15 | 67,800; 21,353 | 75 invalid replies, a fault of the check: it sent listings, whose replies in a changed fleet have one more field |
| 2 | 1,000 + 2,000 | 406 s | | 47 | 554,288; 791,849 | Passed |
| 3 | 1,000 + 4,000 | 303 s | 65 | 47 | 409,092; 1,163,965 | Passed |
| 4 | 2,000 + 8,000 | 436 s | 89 | 49 | 1,179,590; 3,326,256 | Passed, at a load average of 75 |

**The check can fail.** A build whose source skips the last round after the seal gave 148 violations of six promises in a run with two clusters.

## The 2 s bound

`ChaosCommandTest` failed whenever other tests kept a node from running for long enough: the bound is the product's, and the machine broke it.

| Option | Verdict |
|---|---|
| A higher bound in the test, or a share of late replies | Weaker on an idle machine too. |
| Exempt the time in which the node's event loop does not answer a ping | That also exempts a loop that blocks, which is the bug to find. |
| CPUs of its own | The suite has none to spare. |
| **Subtract the time that a thread of the node was runnable without a CPU** | Built in ff544876, from the kernel's `schedstat`. A node that computes, blocks or misses a timer gains nothing, so on an idle machine the bound is as before. |

On a saturated machine it is looser: the wait of any thread but a compiler's counts, at any time during the request. Time that a hypervisor steals does not count.
A node that overloads its own CPUs would pass, so **it was removed again**, and the test still depends on scheduling.

## What remains

- Listings across a move, clock differences between clusters, restores, tokens and TLS are not in the run.
- No fault overlaps another, because a cluster of three tolerates one.
