- name: mark_does_not_spread
  rule: A node marks its disk before it handles a message of a marked node
  test: scenario.ClusterUpgradeTest#emptyAndOldDisksLearnTheVersionFromASnapshot
  edits:
    - in: consensus.upgrade.ClusterUpgrade
      from: "state.markDisk(envelope.versions().diskVersion());"
      to: ""

- name: marked_node_hears_earlier_build
  rule: A marked node discards the messages of a build without its version
  test: scenario.ClusterUpgradeTest#earlierBuildOnAnUnmarkedDiskExchangesNoMessage
  edits:
    - in: consensus.upgrade.ClusterUpgrade
      from: "envelope.versions().maxVersion() >= state.getHardState().diskVersion() &&"
      to: ""

- name: build_accepts_later_mark
  rule: A node discards the messages of a node whose mark its build lacks
  test: scenario.ClusterUpgradeTest#earlierBuildOnAnUnmarkedDiskExchangesNoMessage
  edits:
    - in: consensus.upgrade.ClusterUpgrade
      from: "&& envelope.versions().diskVersion() <= context.config().maxClusterVersion()"
      to: ""

- name: finalization_ignores_earlier_build
  rule: The first mark needs the newest build on every node
  test: scenario.ClusterUpgradeTest#finalizationIsRefusedWhileANodeRunsAnEarlierBuild
  edits:
    - in: consensus.upgrade.ClusterUpgrade
      from: "getVersions(nodeId).maxVersion() < version"
      to: "false"

- name: finalization_ignores_absent_node
  rule: The first mark needs a recent report of every node
  test: scenario.ClusterUpgradeTest#finalizationIsRefusedWhileANodeIsUnreachable
  edits:
    - in: consensus.upgrade.ClusterUpgrade
      from: "!peers.isReachable(nodeId, context.getNowNanos())"
      to: "false"

- name: finalization_counts_volatile_mark
  rule: A finalization is done only once every mark is durable
  test: scenario.ClusterUpgradeTest#answerWaitsUntilEveryMarkIsDurable
  edits:
    - in: consensus.upgrade.ClusterUpgrade
      from: "getVersions(nodeId).durableDiskVersion()"
      to: "getVersions(nodeId).diskVersion()"

- name: leader_proposes_its_build_version
  rule: A leader proposes the version of its mark, not of its build
  test: scenario.ClusterUpgradeTest#mixedBuildsHandOffAndStayAtTheFirstVersion
  edits:
    - in: consensus.replication.Leader
      from: "encodeSettings(state.getHardState().diskVersion())"
      to: "encodeSettings(context.config().maxClusterVersion())"

- name: running_leader_proposes_no_version
  rule: A leader that is marked after its start entry appends the version
  test: scenario.ClusterUpgradeTest#markWhileSealingTakesEffectAfterTheFence
  edits:
    - in: consensus.upgrade.ClusterUpgrade
      from: "controlRequests.requestEntry(layer, EntryType.SETTINGS_CHANGE, version, settings);"
      to: ""

- name: snapshot_loses_cluster_version
  rule: A snapshot carries the cluster version
  test: scenario.ClusterUpgradeTest#emptyAndOldDisksLearnTheVersionFromASnapshot
  edits:
    - in: consensus.state.AppliedState
      from: "clusterVersion = snapshot.clusterVersion();"
      to: ""

- name: delayed_change_lowers_cluster_version
  rule: No entry lowers the cluster version
  test: scenario.ClusterUpgradeTest#versionDoesNotUndoAChangeOfSettingsNorTheReverse
  edits:
    - in: engine.format.Settings
      from: "Math.max(clusterVersion, proposed.clusterVersion)"
      to: "proposed.clusterVersion"

- name: marked_wal_keeps_its_version
  rule: The batches of a marked disk have a version that the last release refuses
  test: disk.WalFormatVersionTest#batchesFromTheMarkOnHaveAVersionThatTheLastReleaseRefuses
  edits:
    - in: storage.wal.WalWriter
      from: "lastHardState.diskVersion()"
      to: "1"
