# Client calls outlasted their timeout

Found by a model that tested the clients.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A forked Python child blocked for ever | It inherited locks that other threads held | A fork handler replaces the pools and locks | `test_forked_child_does_not_wait_for_the_locks_of_other_threads` |
| Java writes took 10 s with a silent name server | A redirect's name was resolved on the event loop | A known name needs no lookup, and any other gets its own thread | `AddressChangeTest.redirectToAKnownNameNeedsNoLookup` |
| Java requests never ended without a free descriptor | Opening a channel threw before the timeouts ran | It counts as a failed connection | `RelaymemClientTest.requestTimesOutWithoutAFreeFileDescriptor` |

The fixes have no known cost.
