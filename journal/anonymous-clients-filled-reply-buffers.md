# Clients without a token filled the reply buffers

Found by a model that tested the protocols.

**Symptom.** Five connections pipelined 400,000 `PING` each without `AUTH`, and read nothing. Lists of 1.5 MB by an authenticated client then got `OVERLOADED`.

**Cause.** Only an anonymous client's input was limited. Its errors could occupy 32 MiB of the shared buffers, like any client's replies.

**Fix.** The node stops reading such a connection at 4 KiB of unsent replies. Closing it instead would cut off the dashboard's files on a slow link.

**Test.** `UnauthenticatedClientTest.unreadErrorsOccupyNoLargeBuffer`.

**Cost.** None for authenticated clients. There is still no quota on the number of anonymous connections below `max_connections`.
