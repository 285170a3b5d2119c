# `fleet status` called healthy nodes unreachable

**Problem.** On 400 machines with TLS, `fleet migrate` first called 30 healthy clusters unhealthy, and `fleet status` on the idle fleet reported 45 with problems.
Both opened 400 connections at once, each with a timeout of 3 s.

**Cause.** The command's own CPU. A handshake and its request cost a cold JVM about 22 ms (9 s of CPU for 400), and concurrent handshakes share the CPU, so all of them finish late. The tunnel
of those machines also delays first packets, which a run on one machine does not show.

**Method.** `fleet configure` for 400 loopback addresses, a Python process on one core that answers for all nodes with their certificates, and `fleet status`
on another core of a busy machine (AMD EPYC). Three runs each, alternately. In the second case, two nodes of each cluster accept connections and never answer, as in a lost zone.

| Build | All nodes healthy: reported unreachable | Time, s | 160 nodes silent: reported unreachable | Time, s |
|---|---|---|---|---|
| 1da26b19 | 356, 280, 287 | 7.2, 8.9, 7.7 | 211, 327, 312 | 8.5, 8.2, 7.0 |
| 16 connections at a time, and one repeat | 0, 0, 0 | 9.2, 10.2, 8.9 | 160, 160, 160 | 15.8, 15.5, 15.5 |

| Option | Verdict |
|---|---|
| A longer timeout | Not built. The right value depends on the fleet's size and the operator's CPU, and every dead node costs it. |
| 16 requests at a time, each until it ends | Not built. 160 silent nodes would hold the permits for 30 s. |
| 16 permits for a node's first request, each released after at most 0.5 s; the timeout starts with the permit | Chosen. Requests on open connections need none. |
| Repeat a failed first request once, if more than 16 nodes were contacted | Chosen, for a lost first packet. It costs a fleet with a silent node 3 s more. Its gain was tested only with a mock. |
| The optimizing compiler for `fleet` commands | Lost: 12.0 and 12.3 s against 10.3 and 9.1 s on one core. |

The limit is in `AdminClient`, so every command gets it, `token revoke` too.

**What stands in the way.** The 22 ms for each node, in the JDK's TLS and HTTP client. It was not profiled.

**Test.** `ConnectionBurstTest`.
