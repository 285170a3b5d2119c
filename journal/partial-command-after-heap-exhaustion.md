# The Java client stored other commands as a memory's text

Found by a model that tested the connectors.

**Symptom.** A client with a 96 MiB heap submitted 520 writes of 60 KB at once. One memory then held the RESP commands of later
writes, of another namespace, as its text.

**Cause.** The output buffer failed to grow within a command. Netty logged the `OutOfMemoryError`, the command's start stayed in the
buffer, and the node read the next commands as its argument. By reading, a failed copy to direct memory would likewise have sent
one connection's commands on the next, and a failed copy of a recall's result left its future incomplete for ever.

**Fix.** All sending runs in `ClientCore.runSendingTask`. After any throwable it sends nothing until it has discarded the buffers,
closed the connections and failed the pending calls. The buffer is flushed at 1 MiB. A failed copy of a result fails its future.
Truncating only in `Node.sendAttempt` was rejected: probes and flushes can fail in the same way.

**Other encoders.** By reading: a node exits when its heap is exhausted, and advances a peer buffer only after a whole message.
The Python client closes a connection after any exception in a send.

**Test.** `RelaymemClientTest.partlyEncodedCommandIsNeverSent`. The failed copy of a result has no test.

**Cost.** One such error fails all pending requests of the client. Speed was not measured.
