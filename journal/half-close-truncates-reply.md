# A half-closed connection got a truncated reply

Found by a model that tested the network edge. After `shutdown(SHUT_WR)`, a list of 12 MB ended at about 3.9 MB.

- **Cause.** After the end of the input, a channel waits for no event, and Netty 4.2.21 removes its descriptor from the epoll set. When the
  socket's buffer filled, Netty modified the absent registration, got `ENOENT` and closed the channel.
- **Fix.** `RetainingEpollHandler` replaces the empty event mask with `EPOLLET`, which keeps the descriptor registered.
- **Test.** `LargeReplyTest.halfClosedConnectionGetsTheWholeReply`.
- **Cost.** One more indirect call for each change of the mask.
