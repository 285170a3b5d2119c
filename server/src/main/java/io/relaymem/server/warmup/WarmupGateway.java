package io.relaymem.server.warmup;

import io.relaymem.config.NodeConfig;
import io.relaymem.consensus.numbering.ClientNumbering;
import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.request.WriteSubmission;
import io.relaymem.consensus.view.LastWriteTable;
import io.relaymem.consensus.view.Membership;
import io.relaymem.consensus.view.ReportView;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.probe.NodeReports;
import io.relaymem.server.request.RequestGateway;

/** Presents a {@link WarmupBackend} as a replica. */
final class WarmupGateway implements RequestGateway {
    private final NodeConfig config;
    private final IoLoop loop;
    private final WarmupBackend backend;

    WarmupGateway(NodeConfig config, IoLoop loop, WarmupBackend backend) {
        this.config = config;
        this.loop = loop;
        this.backend = backend;
    }

    @Override
    public IoLoop getLoop() {
        return loop;
    }

    @Override
    public NodeConfig getConfig() {
        return config;
    }

    @Override
    public NodeReports getProbeReports() {
        LastWriteTable noWrites = new LastWriteTable(1);
        ReportView view = new ReportView(
                0,
                Membership.createInitial(1).voterMask(),
                /* leader= */ false,
                0,
                0,
                ClientNumbering.INITIAL,
                noWrites,
                noWrites);
        return new NodeReports(config.clusterId(), 1, () -> view, this::getEngine);
    }

    @Override
    public boolean isLoaded() {
        return true;
    }

    @Override
    public MemoryEngine getEngine() {
        return backend.getEngine();
    }

    @Override
    public boolean isQuarantined() {
        return false;
    }

    @Override
    public void submitWrite(WriteSubmission write) {
        backend.submitWrite(write);
    }

    @Override
    public void submitRead(ReadSubmission read) {
        backend.submitRead(read);
    }
}
