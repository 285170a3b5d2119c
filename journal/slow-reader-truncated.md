# A client that kept reading was closed as stalled

Found by a model that tested the network edge. A client that read 80 KB/s got 3.9 MB of a list of 12 MB.

- **Cause.** `StallDetector` saw only the node's own writes. The kernel reports a socket as writable once a third of its buffer
  of 4 MB is free, which took this client over 10 s.
- **Fix.** Before it closes the connection, the node asks `TCP_INFO` when the kernel last sent data. Without epoll, nothing changes.
- **Limit.** Reads that do not reopen the client's TCP window within 10 s are invisible to any server.
- **Test.** `LargeReplyTest.slowReaderGetsTheWholeReply`.
- **Cost.** A slow reader keeps its buffers for longer; they count in the budget. Retransmissions delay the close for a vanished client.
