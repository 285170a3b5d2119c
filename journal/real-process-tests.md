# Injecting faults into real processes

The simulator does not run the server's threads, sockets or files. The tests in `cli` start five JVMs under the recorded
workload. They must need no root and no hook in the product.

## Options (reasoned, not measured)

| Problem | Rejected | Chosen |
|---|---|---|
| Partition | nftables needs root. Closing proxied connections tests only the easy case, because a closed connection starts an election at once. Discarding bytes corrupts the stream, which TCP never does. | A proxy that holds bytes, new connections and the end of a connection until the link is unblocked. |
| Hung disk | FUSE and device-mapper need privileges. SIGSTOP also stops the heartbeats. A substituted class must follow every change of the original. | A debugger breakpoint on `FileChannel.force` that suspends only the calling thread. |
| Observing `sealing`, which lasts a few fsyncs | Polling during a normal handoff can miss it. | The same breakpoint, releasing one fsync at a time until a node reports the phase. |
| Different leaders in the two layers | Restarting until they differ by chance. | Pausing the holder of a 10 s lease for one Raft election. |
| Recognizing a node's process | `ProcessHandle.isAlive` is true for zombies and reused ids, and `ProcessHandle.Info` truncates long command lines. | `/proc/<pid>/cmdline` must name the node's configuration file. |
| The `pid` of a stopped node in `cluster.json` | 0 was the first plan, but a script's `kill -9 0` kills its own process group. | The last process id stays. |
| Rebuilding under running nodes | Overwriting the jar breaks lazy class loading. Modification times miss deleted files. | One jar for each hash of the sources. |

## What the first runs found

These ran on 8 cores at a load average of 20 to 35, so their times are upper bounds. No run lost a write or returned
wrong data.

- **Replies after more than 2 s**, in 7 of the first 9 recorded scenarios; for example 375 of 39,977 requests while pairs
  of nodes restarted. They were the reason for every failed scenario. The bound in the tests was not relaxed.
- **Replies that contradicted the leader's own view**, one or two in each of three runs, all writes on ordered RESP
  connections. The demo showed the same fault: a deadline that passed in a local queue was reported as a missing leader.
- **`cluster start-node` failed** with "argument type mismatch". Picocli assumes that its help mixin precedes a command
  method's parameters, and it had been added after them.
- **`cluster up` failed on an existing cluster** with five `--hosts` if given `--nodes 3`: to find the ignored options, it
  built and validated a mixture of the stored and the given ones. It now compares them one by one.
- **Starting a node costs about 3.8 s of CPU** until the cluster serves: 1.8 s in the main thread and 1.7 s in the JIT
  compilers. In one start, 0.75 s of the first 2.2 s passed before the node's own code ran, while Logback loaded 549
  classes. A class-data archive or a programmatic logging configuration should shorten restarts; neither was tried.

## A peer link that never reconnected

After nodes 1 and 2 restarted, the links from 3 to 2 and from 5 to 1 stayed down for the whole 60 s timeout. Node 5 led,
so node 1 never saw a leader. Redialing was a chain of timers, each started by the previous channel's close. After a
failed write, Netty can report the close later than that timer fires: the timer saw a healthy connection and the chain
ended. `PeerTransportTest.reconnectsIfAWriteFailsDuringALongIteration` reproduces it. The periodic tick now dials whenever
a link has no connection, so reconnecting no longer depends on the order of events.

## Open: late replies around a start

In a second run at a load average of 18 to 43, three scenarios still had replies after more than 2 s. In the one that was
analysed, all of them (up to 3.9 s) were sent to nodes that were starting, or within 2 s after all five had started.
