# A node's pause was charged to its clients

Found by a model that tested the network edge. A leader was paused for 11 s during the upload of a 1.2 MB batch, and then answered
the final `INVALID_ARGUMENT`, "the request is incomplete after 10 s".

- **Cause.** `StallDetector` counted elapsed time, also while the node read nothing. The timeout for unread replies did the same.
- **Fix.** The check runs each second. The time by which it is late counts towards neither timeout.
- **Test.** `StallDetectorTest`.
- **Cost.** A node whose loop is slow closes a stalled connection later, after about ten checks.
