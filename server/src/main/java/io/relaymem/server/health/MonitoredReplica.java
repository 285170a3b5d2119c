package io.relaymem.server.health;

import io.netty.channel.Channel;
import io.relaymem.consensus.view.ReplicaProgress;
import io.relaymem.server.request.ReplicaGateway;
import io.relaymem.server.status.StatusSource;
import java.util.List;

/** What the {@link HealthMonitor} needs of the replica. These methods require {@link #isLoaded}, and run on {@link #getLoop}. */
public interface MonitoredReplica extends ReplicaGateway, StatusSource {
    ReplicaProgress getProgress();

    /** Returns the channel that carries appends and barriers, for each connected peer. */
    List<Channel> listPeerChannels();

    /** Sets or clears one of the {@link io.relaymem.consensus.message.Envelope#hints} that the peers receive. */
    void setHint(int hint, boolean isSet);
}
