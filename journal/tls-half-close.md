# A TLS half-close drops the replies (open)

Found by a model that tested the network edge. A client sent a write and `close_notify`. The memory was stored, and no reply came.

Netty's BoringSSL engine answers a received `close_notify` by closing its own output, although TLS 1.3 allows a half-close. To the client
this is a lost connection, so a retry with the same request id is safe.

| Option, neither built | Why not |
|---|---|
| The JDK's TLS engine for clients | It would move every connection's TLS state onto the heap, where no budget counts it, and change all TLS figures. |
| Hold back a final record of that size until the replies are sent | The record is encrypted, and looks like two bytes of data. Holding those would delay valid requests. |

`SecuredClusterTest.answersARequestThatPrecedesCloseNotify` is expected to fail. With `QUIT` instead of `close_notify`, its assertion holds.
