# A TLS half-close dropped the replies

Found by a model that tested the network edge. A client sent a write and `close_notify`. The memory was stored, and no reply came.

**Cause.** Netty's BoringSSL engine answers a received `close_notify` by closing its own output, although TLS 1.3 allows a half-close
and BoringSSL supports it.

**Fix.** The engine skips that reaction if its private field `receivedShutdown` is already set. `CloseNotifyHandler` sets it, asks BoringSSL
after each read whether `close_notify` has arrived, and reports that like a TCP half-close. TLS 1.2 clients get their replies too.

| Option, neither built | Why not |
|---|---|
| The JDK's TLS engine for clients | It would move every connection's TLS state onto the heap, where no budget counts it, and change all TLS figures. |
| Hold back a final record of that size until the replies are sent | The record is encrypted, and looks like two bytes of data. Holding those would delay valid requests. |

**Test.** `SecuredClusterTest.answersARequestThatPrecedesCloseNotify`. A script also got every reply from real nodes with TLS 1.2 and 1.3, with and
without a TCP half-close, for 0, 1 and 5,000 writes, for an HTTP list of 460 KB, and with random bytes after `close_notify`.

**Cost.** One more native call for each read, not measured. A Netty upgrade that renames the field fails every TLS test.
