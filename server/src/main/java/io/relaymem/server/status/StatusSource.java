package io.relaymem.server.status;

import io.relaymem.config.NodeConfig;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.consensus.view.Membership;
import io.relaymem.server.move.SlotService;
import io.relaymem.server.usage.UsageService;
import io.relaymem.server.zone.ZoneStore;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Provides what status, health, metrics and topology replies show. Any thread may use it, also during loading. */
public interface StatusSource {
    NodeConfig getConfig();

    /** Returns the id of the cluster whose backup this node restored, if any. */
    @Nullable
    UUID getRestoreSourceId();

    ZoneStore getZoneStore();

    /** Returns the applied membership, or the initial one while the node loads. */
    Membership getMembership();

    UsageService getUsageService();

    SlotService getSlotService();

    /** Returns the view as of now. */
    ClusterView getView();

    /** Reads a report on the replica's thread, and passes it to {@code callback} on {@code executor}. */
    void collectReport(Executor executor, Consumer<NodeReport> callback);
}
