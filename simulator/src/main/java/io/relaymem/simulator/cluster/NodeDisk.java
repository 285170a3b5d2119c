package io.relaymem.simulator.cluster;

import io.relaymem.consensus.port.HardState;
import io.relaymem.simulator.disk.DiskImage;
import io.relaymem.simulator.disk.SimulatedDisk;
import io.relaymem.storage.NodeStorage;
import io.relaymem.storage.file.DiskFile;
import io.relaymem.storage.file.OpenMode;
import io.relaymem.storage.snapshot.BackupInstaller;
import io.relaymem.storage.wal.Witness;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Injects faults into one node's disk, and remembers them until a process start has recovered from them. */
public final class NodeDisk {
    private final SimulatedNode node;
    private final SimulatedDisk device;

    /** The hosts whose witness the data descends from: it was not wiped or altered since that witness was written. */
    private final Set<Integer> ancestorHostIds = new HashSet<>();

    private boolean full;
    private boolean errorInjected;
    private boolean wiped;
    private boolean altered;
    private boolean witnessRemoved;
    private boolean moved;
    private boolean hasOtherHosts;
    private Witness.@Nullable Content witness;
    private boolean remounted;
    private @Nullable DiskImage unmountedVolume;

    NodeDisk(SimulatedNode node, long seed) {
        this.node = node;
        this.device = new SimulatedDisk(seed);
        setFreeBytes(0);
    }

    /** Sets the space for WAL segments that only a lagging peer needs. There is none at first, so that a few writes cause a download. */
    public void setFreeBytes(long byteCount) {
        device.setFreeBytes(byteCount);
    }

    public DiskImage copyImage() {
        return device.copyImage();
    }

    /** Kills the process and replaces the data with an old copy. The witness stays. */
    public void restoreImage(DiskImage image) {
        node.crashProcess(CrashKind.PROCESS);
        node.reportAction("old disk restored");
        device.restoreImage(image);
        wiped = false;
        altered = true;
    }

    /** Kills the process and deletes the data. The witness stays. */
    public void wipeData() {
        node.crashProcess(CrashKind.PROCESS);
        node.reportAction("disk wiped");
        device.wipe();
        wiped = true;
        altered = false;
    }

    public int getHostId() {
        return device.getHostId();
    }

    /** Kills the process and attaches the data to another host. Each host keeps its witness. */
    public void moveToHost(int hostId) {
        if (hostId != getHostId()) {
            node.crashProcess(CrashKind.PROCESS);
            node.reportAction("disk moved to host " + hostId);
            device.moveToHost(hostId);
            witness = readWitness();
            moved = true;
            hasOtherHosts = true;
            witnessRemoved = false;
        }
    }

    /** Kills the process and leaves an empty data directory until {@link #mountVolume}. */
    public void unmountVolume() {
        node.crashProcess(CrashKind.PROCESS);
        unmountedVolume = copyImage();
        wipeData();
    }

    /** Kills the process and returns the unmounted volume, if any. The node must not have rejoined without it. */
    public void mountVolume() {
        if (unmountedVolume != null) {
            node.crashProcess(CrashKind.PROCESS);
            node.reportAction("volume mounted");
            device.restoreImage(unmountedVolume);
            unmountedVolume = null;
            wiped = false;
            remounted = true;
        }
    }

    /** Initializes the node again before its first start, from {@code backup} or without one. */
    public void reformat(@Nullable SimulatedBackup backup) {
        device.wipe();
        device.removeWitness();
        format(backup);
    }

    void format(@Nullable SimulatedBackup backup) {
        int version = Math.max(
                node.getCluster().getSettings().initialVersion(),
                backup == null ? 0 : backup.snapshot().metadata().clusterVersion());
        NodeStorage.formatDirectory(
                device, node.getStorageConfig(), HardState.INITIAL.withDiskVersion(version), directory -> {
                    if (backup != null) {
                        BackupInstaller.installSnapshot(directory, backup.snapshot(), sink -> {
                            for (byte[] chunk : backup.chunks()) {
                                sink.writeChunk(ByteBuffer.wrap(chunk));
                            }
                        });
                    }
                });
    }

    /** Flips one durable bit, also under a running process. */
    public void flipRandomBit() {
        node.reportAction("bit flipped");
        altered |= device.flipRandomBit();
    }

    public void failNextSync() {
        node.reportAction("next fsync fails");
        device.failNextSync();
        errorInjected = true;
    }

    public void setFull(boolean newFull) {
        if (full != newFull) {
            node.reportAction(newFull ? "disk full" : "disk has space");
            device.setFull(newFull);
            full = newFull;
            errorInjected = true;
        }
    }

    /** Frees space, and cancels a scheduled crash or fsync failure. */
    public void cancelPendingFaults() {
        setFull(false);
        device.cancelPendingFaults();
    }

    /** Returns whether the disk was wiped since the last start. */
    public boolean isWiped() {
        return wiped;
    }

    /** Returns whether the data was corrupted or replaced with an old copy since the last start. */
    public boolean isAltered() {
        return altered;
    }

    /** Returns whether the machine rebooted since the last start. */
    public boolean isWitnessRemoved() {
        return witnessRemoved;
    }

    /** Returns whether the disk changed its host since the last start. */
    public boolean isMoved() {
        return moved;
    }

    /** Returns whether the intact volume was mounted since the last start. */
    public boolean isRemounted() {
        return remounted;
    }

    /** Returns whether the disk was ever moved, so that a witness may be outdated. */
    public boolean hasOtherHosts() {
        return hasOtherHosts;
    }

    /** Returns whether the data, as of the last start, descends from the state that this host's witness names. */
    public boolean descendsFromWitness() {
        return ancestorHostIds.contains(getHostId());
    }

    /** Returns this host's witness as the starting process found it, or null if it had none. */
    public Witness.@Nullable Content getWitnessAtStart() {
        return witness;
    }

    /** Returns whether an injected fault can explain a storage failure. */
    public boolean canFail() {
        return errorInjected || altered;
    }

    SimulatedDisk getDevice() {
        return device;
    }

    void markUnformatted() {
        wiped = true;
        witnessRemoved = true;
    }

    void applyCrash(CrashKind kind) {
        switch (kind) {
            case PROCESS -> device.crashProcess();
            case DEVICE_POWER_LOSS -> device.losePowerKeepingWitness();
            case REBOOT -> device.losePower();
        }
        witnessRemoved |= kind == CrashKind.REBOOT;
        Witness.Content previous = witness;
        witness = readWitness();
        if (!Objects.equals(previous, witness)) {
            ancestorHostIds.add(getHostId());
        }
    }

    void onRecovered() {
        if (altered || (wiped && unmountedVolume == null)) {
            ancestorHostIds.clear();
        }
        errorInjected = full || device.isSyncFailurePending();
        wiped = false;
        altered = false;
        moved = false;
        remounted = false;
        witnessRemoved &= unmountedVolume != null;
    }

    private Witness.@Nullable Content readWitness() {
        try (DiskFile file = device.openFile(node.getStorageConfig().getWitnessFile(), OpenMode.READ)) {
            return new Witness(file, node.getStorageConfig()).readContent();
        } catch (NoSuchFileException _) {
            return null;
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
