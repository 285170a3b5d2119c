package io.relaymem.storage.compat;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.config.DiskGenerations;
import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.port.DigestVerdict;
import io.relaymem.consensus.port.HardState;
import io.relaymem.consensus.view.NodeVersions;
import java.nio.ByteBuffer;

/** The WAL record of the hard state of release 0.1.0, which has neither disk generations nor digest verdicts. */
public final class HardStateVersion1 {
    public static final byte RECORD_TYPE = 1;

    private HardStateVersion1() {}

    /** Decodes the fields that follow the type byte. */
    public static HardState decode(ByteBuffer input) {
        DiskStatus[] statuses = DiskStatus.values();
        return new HardState(
                input.getLong(),
                input.getLong(),
                input.getInt(),
                input.getLong(),
                input.get() != 0,
                statuses[input.get()],
                statuses[input.get()],
                Generations.decode(input),
                DiskGenerations.INITIAL,
                DigestVerdict.NONE,
                ByteBuffer.allocate(0),
                NodeVersions.FIRST_VERSION);
    }
}
