# A very large HTTP reply was refused at nearly every retry

Found by a model that tested resource limits. A list of 1,000 texts of 64 KiB of control characters has 393 MB in JSON, and 69 of 70
such lists got the retryable `OVERLOADED`.

- **Cause.** Nothing limited a reply but the timeout and the buffer budget, whose errors suggest a retry.
- **Fix.** A reply above 128 MiB gets `TOO_LARGE`. A worker that has stopped encoding for lack of time or space still adds up the
  escaped sizes of the remaining texts and tags, so that the error is final on a busy node too. Every RESP reply fits.
- **Rejected.** A shorter page with a cursor: a search has none, and a client may take a short page for the last.
- **Test.** `LargeReplyTest.replyAboveTheLimitGetsAFinalError`.
- **Cost.** A fast, idle node could send such replies, and now refuses them. A refused large HTTP reply costs one more pass over its texts.
