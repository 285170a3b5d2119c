package io.relaymem.simulator.cluster;

import io.relaymem.consensus.port.SnapshotDescriptor;
import java.util.List;

/**
 * A backup, with the entries that it covers.
 *
 * @param restoredLengths the length of the history at each earlier restore
 */
public record SimulatedBackup(
        SnapshotDescriptor snapshot, List<byte[]> chunks, List<AppliedEntry> history, List<Integer> restoredLengths) {}
