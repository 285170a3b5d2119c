package io.relaymem.server;

import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.cluster.Phase;
import io.relaymem.config.NodeSettings;
import io.relaymem.consensus.view.ClockStatus;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.consensus.view.Membership;
import io.relaymem.consensus.view.NodeVersions;
import io.relaymem.consensus.view.ReplicaProgress;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.EngineStatistics;
import io.relaymem.engine.format.Settings;
import java.util.List;

/** What a node reports until it has loaded its data, in place of the values of its replica and its engine. */
final class LoadingStatus {
    /** The replica's versions start above this one. */
    static final ClusterView VIEW = new ClusterView(
            0,
            Phase.UNKNOWN,
            0,
            ClusterView.NO_NODE,
            false,
            false,
            null,
            new ClusterView.Layers(
                    ClusterView.NO_NODE, false, DiskStatus.UNVERIFIED, ClusterView.NO_NODE, DiskStatus.UNVERIFIED),
            0,
            null,
            NodeVersions.FIRST_VERSION,
            0);

    private LoadingStatus() {}

    static ReplicaProgress createProgress(Membership membership) {
        return new ReplicaProgress(
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                false,
                0,
                ClockStatus.INITIAL,
                0,
                null,
                null,
                new NodeVersions(NodeVersions.NEWEST_VERSION, NodeVersions.FIRST_VERSION, NodeVersions.FIRST_VERSION),
                membership,
                List.of());
    }

    static EngineStatistics createStatistics(NodeSettings settings) {
        return new EngineStatistics(
                0, 0, 0, settings.maxMemoryBytes(), 0, 0, 0, 0, 0, 0, ClusterLimits.DEFAULT_MAX_FINGERPRINT_COUNT);
    }

    static Settings createSettings(NodeSettings settings) {
        return EngineOptions.of(settings.dimension(), settings.maxMemoryBytes()).toSettings();
    }
}
