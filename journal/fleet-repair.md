# One command after all machines have rebooted

**Problem.** A rebooted disk may be an old copy, so it counts only while all five nodes are present. If 1% of 400 machines miss a power cycle, about four clusters
stay down, and each needed an operator who knew which of `start-node`, `replace-node` and `declare-current` was safe.

**Decision.** `fleet repair` takes only steps that lose no data, and keeps no state: each run derives its steps from the nodes' status and the files.

| Step | Verdict |
|---|---|
| Start a stopped node | Taken. The node classifies its own disk, whatever it holds. |
| Replace one unreachable machine while four nodes are not stale | Taken, with a host from `--spare-hosts`. The node checks the same condition itself. The option is the operator's statement that the machine is gone, because a replaced one never rejoins. |
| Declare the four rebooted nodes current | Rejected, on paper. It needs no new machine, but three of them then form a quorum. A write on the dead node and two others is lost if one of those two has an old disk. A replacement hears all four, and survives that. |
| Declare the three with the longest logs | Rejected. Status does not show a log's end, and the applied index of a node without a quorum says little. |
| Declare a node current after disks were lost | Only printed. |

**A repeat must not announce the machine again.** Each announcement is a new generation, and would make the node that was installed from the first run's files exit. A rerun recognizes
its spare host in the status, and keeps files that have the latest generation.

**A wrong guess.** The first version decided at once if nodes were missing and the others reported no quorum. The test then printed "may hold the only copy" for four intact nodes: a rebooted node reports `stale` in its first
5 s. The command now gives each cluster without a leader 10 s before it concludes anything.

**Measured.** Four clusters of five nodes with TLS and 100,000 memories ran on loopback addresses, without C2, on 20 overloaded AMD EPYC vCPUs. All nodes were killed and lost their witnesses, and one machine in each of three
clusters stayed down. The fourth cluster resumed by itself. One `fleet repair --spare-hosts --command` took 18.3 s, of which 10 s are that wait, and replaced the three machines in parallel. An export was then equal to the one before.

**Tests.** `FleetRepairTest`, and `SpareHostRepairTest` with TLS on loopback addresses. It has not run on separate machines.
