# `AUTH` truncated long tokens

Found by a model that tested fleets.

**Symptom.** A token of over 400 bytes worked over HTTP but not over RESP, and a token of 400 bytes was accepted with any suffix.

**Cause.** `AUTH` and `HELLO` read it with the method for names and numbers, which returns the first 400 bytes.

**Fix.** They decode the whole argument.

**Test.** `TokenAccessTest.comparesAllBytesOfALongToken`.

**Cost.** None.
