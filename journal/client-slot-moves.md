# Following slots and leaders that the client cannot predict

## Identity of a cluster

The client identified a cluster by its slot ranges, so it would have refused every node after a move. It also must not use [another cluster at a reused address](client-at-a-reused-address.md).

| Key of a cluster in the layout | Decision |
|---|---|
| Its cluster id | `CLUSTER NODES` does not state the ids of other clusters. |
| The best overlap of addresses and slots | Ambiguous: "all slots went to a new cluster" and "all machines were replaced" look the same, and only the second keeps the id. |
| **The hash of its name, which starts each node id** | Works with every release. The id is bound to that key at the first contact. |

At the first contact, a node needs only some of the listed slots, because a series of moves can outrun the discovery. One that claims all slots must be listed with all, so a [recreated cluster](recreated-cluster-owned-all-slots.md) is still refused.

A redirect to an unknown address may name a new cluster, or a new machine of the same one. The request waits for the redirecting node's layout, for at most 200 ms. Adopting the address at once would have made it
the presumed leader of the wrong cluster. The discovery uses an open connection: with a new one, every move and every failure would cost the nodes a TLS handshake for each client.

## Listings

A request across namespaces gets no redirect, so with an old layout it would silently omit a new cluster. Each answer therefore comes with the slots that it covers, and the client repeats until they cover each slot once.
`forEachNamespace` cannot repeat what it has passed on, so it keeps a cursor for each set of slots, and continues a moved set on its new owner. `MovedSlotsTest` moves slots after every third page.

## A leader that only the client cannot reach

Writes then failed, although the cluster was healthy. Followers now forward them once they have named that leader for 200 ms. Forwarding at once was rejected (reasoned): after a real death, followers name the dead leader until the election, and
the reply to a forwarded write names no leader. For the same reason, one write in 100 ms is still sent without forwarding.

## A report that excluded a node for good

A test failed on saturated cores because 100 recalls in a row took the barrier. The client probed the nodes with the fastest last report and never measured the others again, so one slow report fixed its choice. Without the leader's report, two fast nodes
that did not confirm then hid a majority that would have. The other nodes are now asked in that case, and the latency of an omitted node decays (3033749f).

Fifteen runs of the client's tests, as five JVMs beside two busy loops on one core, failed six times in two tests of slow scans: a pause of 100 ms makes a node silent. Those tests now give the client a clock that runs at a twentieth of the speed.
