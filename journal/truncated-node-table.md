# A truncated node table made an export omit a cluster

Found by a model that tested the connectors.

If the connection closed within the reply to `CLUSTER NODES`, the Java client took the rows that had arrived for the whole fleet.
`Discovery` now requires the reply's terminator, and otherwise asks the next address. `DiscoveryTest` shows it. The fix has no cost.
