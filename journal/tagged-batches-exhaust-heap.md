# Batches with many short tags exhausted the heap

Found by a model that tested resource limits. 330 simultaneous batches of 400 memories with 64 one-byte tags ended a leader
with 256 MiB of heap.

- **Cause.** Admission counted twice a request's wire bytes. A parsed tag is an array of at least 24 bytes, for 4 on the wire.
  Likewise, a vector's `0,` has 4 bytes in the request and 4 in its command.
- **Fix.** `PendingWrite` counts twice the larger of the wire bytes and the command, and 28 bytes for each tag.
- **Test.** `RequestAdmissionTest`.
- **Cost.** Such writes get `OVERLOADED` earlier. The speed was not measured.
