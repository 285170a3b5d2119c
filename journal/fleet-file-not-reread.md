# A fleet file that was unreadable once was never adopted

Found by a model that tested fleets.

**How it showed.** A file with a new address was installed with the wrong mode. After `chmod`, redirects kept the old address.

**Cause.** The reader compared modification times, also after a failed read, and `chmod` does not change that time.

**Fix.** It compares the content, which also covers a copy that preserves the time. Each problem is logged once.

**Test.** `FleetFileReaderTest.adoptsAFileThatBecomesReadableWithoutANewModificationTime`.

**Cost.** A node that redirects parses the file every 2 s, outside its event loops.
