# The dashboard plotted refusals as traffic

Found by a model that watched the dashboard during faults.

**Symptom.** Without a quorum, the lines of recalls and writes still showed the rate at which requests were refused.

**Cause.** They were derived from the latency histogram, which counts every answer.

**Fix.** They use `successful_requests_total`, which counts neither errors nor redirects. The histogram is unchanged, so that the latency alert
still sees requests that time out.

**Test.** "plots refused requests as errors" in `dashboard.test.mjs`.

The test's check for a value above zero had matched every line, and was corrected.

**Cost.** One more counter for each operation.
