# A suspended leader ended TTLs early

**Found by** a model that compared the documented limits with the promises, and reproduced in the simulator.

**How it showed.** The leader's machine stopped for 15 s with its uptime and its wall clock, and no other node was elected, as when only a
bare majority runs. It resumed and acknowledged a memory with a TTL of 10 s. The next reports corrected its time, and the memory expired at once.

**Cause.** The leader judged the age of the peers' reports by its own clocks. Nothing on that machine shows such a suspension.

**Fix.** `TimeConfirmation` asks the peers for their time after a write with a TTL has arrived. The write is appended once a majority,
which includes a node with a correct clock, is at most 500 ms ahead of the leader's timestamp. Later writes wait behind it, which keeps their order.

| Option | Why not (reasoned) |
|---|---|
| Wait for the next periodic reports | They may have been queued during the suspension, and take up to 225 ms. |
| Adopt the replies' time | One fast clock among a bare majority would end TTLs. The replies only delay; the median of the reports still corrects the time. |
| Followers refuse an entry with an old timestamp | They cannot tell it from one that was delayed. |

**Test.** `SuspendedLeaderTest`, and the mutations in `suspended-leader.yaml`, of which the first is the former behaviour.
The rule masked the mutation `synchronized_across_freeze`, whose scenario now writes without a TTL.

**Cost.** A write with `ttl_ms`, and every write that is queued behind it, takes one more round trip and up to 1 ms. The leader starts at most
1,000 rounds a second. That was counted, not timed. Peer messages have version 5.
