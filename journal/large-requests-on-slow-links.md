# Large requests never succeeded on a slow link

Found by a model that tested the clients.

**Symptom.** At 8 Mbit/s, a batch or a list of 3.9 MB failed at every retry, and a Python list of 15.6 MB exceeded its timeout by 6 s.

**Cause.** Java repeated a request after 100 ms without a whole reply, and closed the connection after 3 s. Python allowed 1 s for a
whole `sendall`, and had no deadline while it read.

**Fix.** `TransferTracker` counts moving bytes as progress. Python sends in chunks, and checks the request's deadline between chunks
and reads.

**Tests.** `RelaymemClientTest.transfersOfOverThreeSecondsSucceed`, and the two tests of slow transfers in `test_connections.py`.

**Cost.** If a node stops during a large request, Java leaves it up to 2 s later than otherwise.
