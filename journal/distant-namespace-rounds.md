# A lagging node far from its peers refused recalls of untouched namespaces

**Found by** a model that read the code, and reproduced in the simulator with a round trip of 80 ms.

**Cause.** `ReadBarrier` started a new namespace round every 30 ms, and each round discards the replies to the one before it.

**Fix.** The interval includes twice the measured round trip to a majority.

**Test.** `RecallTest.distantFollowerThatLacksAWriteAnswersForOtherNamespaces`.

**Cost.** A recall that becomes blocked during a round waits up to two round trips longer for the next.
