# A revoked token worked on a node that had lost its list

Found by two models, which tested disk faults and fleets. The old disk was a documented limit.

**Symptom.** A node whose tokens file still listed a revoked token started without peers. The token read memories with `min_index`, and
an operator's could run `declare-current`, if:

- `revoked-tokens.json` was missing, or had a changed digit;
- that file was unreadable, and the node had started twice;
- the node had overwritten that file on a volume that was mounted while it ran;
- the disk was an old one, and was still loading or had no witness.

**Cause.** Any list that parsed counted as complete, and a missing one as empty. The node replaced a damaged list by the part that it knew.
Only `stale` counted as an old disk. The list was written without the check of the directory's identity that data files have.

**Fix.** A checksum in its own file is written only for a list that was intact, or after a majority has reported. The node trusts its list only if it
matches and the disk is `current`. Where a loss is possible but not known, status and metrics stay readable. The token store
records its directory's device and inode at the start, and writes to no other.

| Option | Verdict |
|---|---|
| Wait for a majority at every start | Simplest, but a restarted node with an intact disk would refuse `min_index` recalls and `token revoke` without a quorum. |
| A checksum and a flag inside the list | A new version, which the previous release would take for damage and overwrite, also after `token revoke` on its stopped nodes. |
| **A checksum beside the list** | Chosen. A crash between the two writes looks like damage, which only makes the node wait. |

**Test.** `LostRevocationsTest`, and two more mutations in `revocations.yaml`.

**Cost.** After a reboot, a node without a majority accepts its earlier tokens only for status, so an operator's command needs a newly added token.
Each revocation writes a second small file. No format changed.

## A revocation was stored in the mount point

Suspected by the model that wrote the fix above, and later shown on three processes, with a stopped node and with a running one. Its volume was not
mounted, and `token revoke` succeeded. The node then started alone on the volume, whose list was intact, and the token read a memory.

A running node now confirms only if its disk is not `stale`: once it has rejoined, the absent volume is no longer `current`. The command refuses a stopped
node's directory that has no data files. `TokenRevocationTest` covers both. The cost is that the command fails, after it has reached all other nodes, until
a wiped node has rejoined, which needs a quorum.

A stopped node's mount point that holds the files of an earlier start without the volume still passes. That node reads the tokens file of its local
directory, which the command updates, so only a node that was given another file is affected. `UnmountedVolumeTest` shows the confirmation as an expected failure.
