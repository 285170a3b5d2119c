# Host names that change their address

**Problem.** Each peer link resolved its host once. Three processes of f513f7e, restarted in turn at new loopback addresses with
`-Djdk.net.hosts.file`, never reconnected in the order 3, 2, 1. The order 1, 2, 3 worked, because the higher id dials.
A node whose own name did not resolve exited at once.

| Option | Verdict |
|---|---|
| Netty's asynchronous DNS resolver | It bypasses `nsswitch.conf`, so a node would resolve names unlike every other program. Not built. |
| Resolve before each dial, and wait for the result | A slow name server would delay every reconnection. Not built. |
| Dial the last result, and resolve again on another thread | Chosen. A move costs one failed dial, plus the JVM's cache, which a node lowers from 30 s to 2 s. |

A node's own name is resolved once for each process. With a short cache, the check that refuses a public address without tokens
could otherwise see another address than the listeners do. The wait ends after 90 s, so that a mistyped name still ends in an error.
