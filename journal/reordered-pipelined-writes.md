# A large pipelined write overtook the write before it

**Found.** By a model that tested the network edge. It pipelined a list with a 1.4 MB reply, a small write and a batch above 128
KiB. In 136 of 1,532 pipelines both writes were acknowledged, the later one at the lower index, and the older value stayed.

**Cause.** Requests reached the replica by two paths. The end of the list marked the small write as started and queued it until
the next iteration. If the background parse of the batch ended in between, the batch saw a started predecessor and was submitted
directly.

**Fix.** Every request passes through the one queue of unblocked requests.

**Test.** `RequestOrderTest.submitsAnUnblockedWriteBeforeALargeWriteOfTheSameIteration`. The simulator missed it because it reads
its connections before it runs tasks, and has no background parser.

**Cost.** One queue operation for each request; not measured.
