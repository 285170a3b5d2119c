# Zones

**Problem.** In the run on 400 machines, two thirds of all results crossed a zone, because nothing knew of zones. A reviewer who wanted to empty one
had to script leader transfers and stops for about 133 machines. `fleet configure` grouped consecutive hosts, so a hosts file sorted by zone, which
is how an inventory prints it, put whole clusters into one zone.

Zones decide no answer, only where requests and leaders go. So they need no agreement, and that decided most of the design. The options below are
reasoned, not measured; `fleet-share-workload.md` has the figures.

## Where the zones are stored

| Option | Verdict |
|---|---|
| In the node's or the fleet's file | 1da26b19 refuses unknown keys, so a node could not go back to it during an upgrade. |
| A replicated setting | One truth, and a node that was down learns it. But it needs cluster version 2, so a fleet could get zones only after finalizing, and it changes the snapshot and the digest for a hint. |
| Only a file beside the configuration, reloaded | The systemd unit makes `/etc` read-only, so a drain would mean copying a file to 400 machines. |
| Only a file in the data directory, set over HTTP | A node that loses its disk loses its zone, and clients of that zone stop finding it. |
| Both files: the first as the initial value, the second for later changes | Chosen. `max_memory_bytes` has the same pattern. |

The price is that nodes can disagree: one that was down during `fleet drain --undo`, or lost its disk, keeps the old state. The commands fail and
name the nodes that they missed, and `fleet status` warns. Each change carries the whole set of drained zones, which is the union of all nodes' sets,
so a repeated command makes them equal. If that proves a burden, nodes should adopt their leader's state; the status already has it.

Tried with the build of 1da26b19: `cluster up --zones` on its running cluster writes the files and names the three old nodes; after
`cluster restart` they report the zones; and the old build starts again on a directory with both files.

## How clients learn them

`CLUSTER NODES` could carry a zone after the address, as Redis 7 does with a host name. Stock clients parse that column in different ways, and a
failure there would break them only in clusters with zones, where it is found late. `CLUSTER INFO` is a list of keys that every client skips
unless it knows them, and ours already fetch it on each connection. `INFO` uses Valkey's key, `availability_zone`.

## Placement

Dealing the hosts, sorted by zone, to the clusters in turn gives each cluster the floor or the ceiling of every zone's share. The rotation follows
without a rule of its own: for 134, 133 and 133 hosts, each zone has the single node in 26 or 27 of 80 clusters. A file whose consecutive hosts are
already spread keeps its grouping, because its author may have paired racks too.

## Leaders

| Option | Verdict |
|---|---|
| Each cluster has a preferred zone, to which its leader returns by itself | It would undo `leader transfer`, and the resignation of a slow leader, and move a third of the leaders onto cold nodes just when a zone returns. |
| A command that balances once | Chosen. It moves a leader from the fullest zone to the emptiest until they differ by one. |
| For a drain, the command transfers the leaders | A later election, or the handoff, could put one back while the operator stops the machines. |
| For a drain, a leader that finds itself in the zone transfers | Chosen; the command only waits. A transfer holds writes, so after a failed one the node waits 10 s. |

## What a drain does not do

- It cannot hurry stock clients, and one that is pinned to an address never leaves. Closing their connections would fail the requests of those that do not retry. The nodes keep answering, and
  SIGTERM drains them as before.
- The first version returned after any second without a request on the zone's nodes, and `ZoneCommandTest` then saw a
  request on a drained node in the next second. Counting the client's attempts by node showed why: a client that does not know of the drain yet sends most recalls to
  one node, and to the others only trials and hedges, at times none in half a second. The second version (5c78ca37) waited 32 s for the clients' periodic discovery, also without any client.
  A refresh at each redirect was rejected: a zone without a leader causes none.
- Now a drained node ends each connection that has named a relaymem library, after its next command. Both clients retry, and read the zones in every handshake. The check is one comparison of references for each
  command; closing idle connections too would need a timer, or a registry across the loops between which connections move. The command waits 3 s before it looks for an idle second. A client that was silent on
  those nodes all that time can still send one request there, which is answered, or retried elsewhere if the node has stopped.
- A drained node is left out of `CLUSTER SLOTS` through the mask of unavailable nodes. That mask is ignored when it covers a majority, so draining
  two of three zones moves no stock client.
