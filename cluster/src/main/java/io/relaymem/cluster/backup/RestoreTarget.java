package io.relaymem.cluster.backup;

import com.fasterxml.jackson.databind.node.TextNode;
import io.relaymem.admin.ClusterException;
import io.relaymem.api.HashSlots;
import io.relaymem.config.SlotRange;
import io.relaymem.engine.snapshot.NamespaceFrames;
import io.relaymem.storage.snapshot.BackupFile;
import io.relaymem.storage.snapshot.BackupOwner;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The cluster that a backup is restored into. With another cluster's backup, its users would appear to have no memories. */
public record RestoreTarget(String clusterName, List<SlotRange> slots) {
    /** Throws {@link ClusterException} unless {@code backup} is of this cluster, as far as the file tells. */
    public void requireOwnBackup(BackupFile backup) {
        BackupOwner expected = new BackupOwner(clusterName, SlotRange.formatSlots(slots));
        BackupOwner owner = backup.readHeader().owner();
        if (owner == null) {
            requireOwnNamespaces(backup, expected);
        } else if (!owner.equals(expected)) {
            String advice = owner.clusterName().equals(clusterName)
                    ? "; use a backup from after the last move, or restore the whole fleet"
                    : "";
            throw new ClusterException(
                    "%s is a backup of %s, but this is %s%s".formatted(backup.path(), owner, expected, advice));
        }
    }

    private void requireOwnNamespaces(BackupFile backup, BackupOwner expected) {
        BitSet ownSlots = SlotRange.toBitSet(slots);
        AtomicReference<byte @Nullable []> foreignName = new AtomicReference<>();
        NamespaceFrames frames = new NamespaceFrames(name -> {
            if (!ownSlots.get(HashSlots.computeSlot(name))) {
                foreignName.compareAndSet(null, name);
            }
        });
        // To the end, so that a damaged name is reported as damage.
        backup.readParts(frames::parseBytes);
        byte[] name = foreignName.get();
        if (name != null) {
            throw new ClusterException(
                    "%s is a backup of another cluster: it holds the namespace %s of slot %d, but this is %s"
                            .formatted(
                                    backup.path(),
                                    TextNode.valueOf(new String(name, StandardCharsets.UTF_8)),
                                    HashSlots.computeSlot(name),
                                    expected));
        }
    }
}
