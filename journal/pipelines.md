# Order and backpressure in a pipeline

## Problems

- A follower answers a forwarded HTTP write when the leader's reply arrives, possibly before it has applied the entry. A
  pipelined recall with an older `min_index` then missed the write: 28 of 34,824 during leader transfers.
- A listing of namespaces did not wait for earlier writes. The manual stated that as a limit.
- A timeout began when its request was read. A connection reads 2,048 requests ahead, and each change between a write and a
  recall costs a round trip. On f513f7e and a loaded machine, 5,000 pairs from `redis-cli --pipe` got 8,690 errors.

## Order

| Option | Verdict |
|---|---|
| Answer a forwarded write only once it is applied locally | Not built. A lagging follower would report `OUTCOME_UNKNOWN` for a write whose result it knows. |
| Keep the last index for each connection and namespace | Not built. The recall can arrive after the reply, so the table would have no bound. |
| Keep one index for each connection, and raise `min_index` to it | Chosen. It takes 8 bytes. A recall on another namespace may wait for that index too. |

A listing waits for all earlier requests, and later ones wait for it.

The first test, 2,000 pairs through 40 transfers on real nodes, also passed on f513f7e: the race is too rare. `RequestOrderTest`
therefore takes the replica's role, and asserts the index that the recall asks for.

## Backpressure

| Option | Verdict |
|---|---|
| Stop reading at a small depth | Removed in b2e98c5: without a leader, each group of commands waits for its own timeout. |
| Restart the timeout when the predecessor is served | Not built. Two slow steps would exceed 2 s. |
| Add up to 100 ms for each served predecessor (7eebb2d) | **Wrong guess.** No errors in the 5,000 pairs, but on an overloaded node a steady stream built a backlog instead of being refused. Four chaos runs at load averages of 20 to 34 had 370 to 10,608 replies later than 2 s; where they were examined, mostly on ordered connections. f513f7e was not run under that load. |
| The same, only once 64 commands on the namespace are unanswered (4ba3f63) | Not enough. On saturated cores, seed 83445 had 4,227 late replies of 681,043, and `ChaosCommandTest` 1,710 of 94,341. |
| From 256 commands, or from 64 if no other connection of the loop has an open request (9c41d4b) | Chosen. Shorter pipelines keep their deadlines. |

A shorter pipeline is still refused after 1.05 s, which needs steps of over 4 ms, or 16 ms on an idle node. Time in which the client does not read its
replies no longer counts either. Admission measures a write's delay from its start, so that a pipeline's own queue does not
begin shedding, and a connection with blocked requests pauses when half of the loop's request memory is in use.

Left: expensive recalls on many namespaces are still refused after 650 ms in the loop's queue, also from a single pipeline.

## Commands behind a listing

`chaos --seed 83445 --duration 60` on a510b2d and 8 dedicated cores had 35 replies after more than 2 s, all on the leader's ordered
connection in the first seconds. The connection stopped reading at each listing. Commands aged in the socket behind several
listings, and then got a whole timeout, so they were served after up to 2.4 s instead of being refused.

| Option | Verdict |
|---|---|
| Keep reading, and hold the commands in `NamespaceOrder` while their timeouts run | Chosen. From 1,024 held commands on, a served predecessor renews their timeout, so a bulk pipeline is still slowed down. |
| Also raise the threshold of a namespace from 64 to 256 | Rejected: `servesAChainThatTakesLongerThanTheRequestTimeout` failed. That run had up to 135 unanswered commands on one namespace, so `chaos` can still reach the exception if no listing separates them. |
