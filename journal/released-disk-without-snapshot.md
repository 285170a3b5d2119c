# A disk of c1a6d1b without its snapshot was current after the upgrade

**Found by** a model that tested the upgrade.

**How it showed.** c1a6d1b compacted an idle node, whose `snapshot.manifest` was then lost. Its first start with the new build was
`current` without any state. With a lagging peer it lost an acknowledged write, and the intact node exited as diverged.

**Cause.** [The earlier fix](lost-snapshot-manifest.md) relies on a WAL record that c1a6d1b does not write.

**Fix.** A directory of an earlier release without a manifest is damaged if its WAL has no legacy entry, although it has snapshot parts
or has released its first segment.

**Test.** `NodeCoreRestartTest.emptyWalOfAnEarlierReleaseBesideASnapshotPartIsStale`, with a mutation.

**Cost.** A node of an earlier release that never got an entry, and stopped during its first download, starts `stale`.
