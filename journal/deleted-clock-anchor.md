# A restored witness had no clock anchor

**Found by** a model that tested the core.

**How it showed.** The witness directories of running nodes were deleted. All processes were later restarted under clocks that were
a day ahead, and a TTL of an hour ended at once, although no machine had rebooted.

**Cause.** [The earlier fix](deleted-witness.md) restored only the witness. The anchor beside it is written only when it changes.

**Fix.** The same timer writes a missing anchor again.

**Test.** `ClockAnchorFileTest.runningProcessRestoresADeletedAnchor`.

**Cost.** One more listing of a tmpfs directory a second.
