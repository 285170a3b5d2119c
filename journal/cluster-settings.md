# Settings of the cluster

**Problem.** Every leader's start entry carried its own file's `max_memory_bytes`. On f513f7e, with 8 MiB in the files of nodes 1
and 2 and 1 MiB in that of node 3, status showed 8,388,608 under leader 1 and 1,048,576 after a transfer to node 3.

| Option | Verdict |
|---|---|
| Take the majority's or the largest configured value | A restart would still change the limit. Not built. |
| Keep start entries until the first command, and ignore them afterwards | The fault would remain by default. Not built. |
| Only the history's first entry and an operator's entry count | Chosen |

- The first plan deduplicated a change by its token, like other control entries. A request that is delayed in a partition can then
  undo a later change. So a change names the revision that it creates. `settings_revision_ignored` shows the failure.
- A change marks the fields that it keeps. Otherwise a node that had applied nothing would fill them from its file.
- Start entries of format 1 still replace the settings, because nodes replay them from different snapshots. Settings that format 1
  can express keep its hash: an empty cluster has the digest `a35b00e3268c6505` before and after this change.
- `cluster up --restore --max-memory` relied on the start entry. It now sends the command.
- WAL segments and the default snapshot trigger still follow the file, at start. Both lie within 4 to 16 MiB, so they are not resized
  online. Three nodes that were started with 1 or 8 MiB and raised to 300 MiB took 50,000 memories of 4,000 bytes without an error, with
  equal digests and 360 MiB in node 1's data directory.
- A node polls its file once a second, only for the warning. Without that, the warning would outlive the corrected file until a restart.
