# Long scans under overload

## Problem

One namespace of a million memories got 40 filtered counts a second, of about 230 ms each. Three nodes' workers could serve 16 to 26 a second, and served **none**.
The queue was FIFO, so under overload every scan started just before its deadline, ran until it, and was discarded. Nothing stopped a scan whose client had given up or had
received another node's answer.

## Options

| Option | Verdict |
|---|---|
| Newest first | Gave 12.5 a second in a trial. Rejected: 64 closed-loop clients whose queue drains in 0.3 s get no error with FIFO, whereas this starves the oldest until their deadline. |
| Refuse a scan that has waited half of its timeout | Not built. It refuses a burst of 5 ms scans that would all have finished, and scans of over 0.7 s still all fail. |
| The engine's estimate of the scan | Not built. It is a rough upper bound, and ignores that the workers share their CPUs. |
| **FIFO, but refuse a scan with less than 1.5 times its expected duration left** | Chosen. It changes nothing until the queue is almost a timeout long. |

The expected duration is the longest recent one of that namespace and request kind; each scan lowers it by at most an eighth. It exists only while the namespace has scans queued or
running, so it needs no eviction. A scan that has hardly waited starts whatever the estimate says; otherwise one scan of 1 s would lock its namespace out.

The served scans of an overloaded namespace take about a timeout. A client with a shorter one must cancel them.

## Cancellation

`CLIENT CANCEL n` and a reset of the connection set a flag that the scan reads between its steps, where it already checks its deadline. Only recalls that wait for a worker or
run on one are tracked, so a short recall pays one read of that flag.

An orderly close cancels nothing. The node cannot tell it from a half-close, after which `nc` and HTTP/1.0 clients still expect their reply.

## Result

In the simulator, two workers with scans of 100 ms on average get 50 a second for 20 s (`overloadedWorkersFinishScansNearTheirCapacity`). The test requires 80% of their
capacity, and fails without the rule.
