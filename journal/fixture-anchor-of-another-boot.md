# The fixtures of c1a6d1b failed on a machine that had run for 21 minutes

**Found by** a model that ran `ReleaseFixtureTest` for another fix. Every `expires_at_ms` was 8.9 hours late.

**Cause.** The test, not the product. It copied the fixture's clock anchors into tmpfs with the witnesses. They hold an uptime of
1,276 s from the boot that wrote them. A node discards an anchor above its own uptime, so the test passed on a new machine, and on
the boot that made the fixture. On any other, the difference of the uptimes counted as the downtime. A real reboot clears tmpfs.

**Fix.** The test deletes the anchors. Its assertions are unchanged.
