package io.relaymem.simulator.disk;

import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.storage.Buffers;
import io.relaymem.storage.snapshot.SnapshotContent;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A state machine whose state is a list of byte strings, one per snapshot part. */
final class PartListContent implements SnapshotContent {
    /** Part id to content; each char is one byte. */
    final Map<Long, String> parts = new LinkedHashMap<>();

    /** The staged restores that are neither finished nor cancelled. */
    final Set<Restore> openStagedRestores = new HashSet<>();

    /** False for an engine that has applied entries. */
    boolean supportsStagedRestore = true;

    int unstagedRestoreCount;
    boolean refusesStagedBytes;
    boolean hasDigestMismatch;
    private Set<Long> storedIds = Set.of();

    /** Drops some parts and adds others, of sizes around the multiples of the block size. */
    void mutate(RandomGenerator random) {
        parts.keySet().removeIf(id -> random.nextBoolean());
        for (int count = random.nextInt(1, 3); count > 0; count--) {
            int byteCount = random.nextBoolean()
                    ? random.nextInt(1, 1200)
                    : random.nextInt(3) * SimulatedDisk.TINY_LIMITS.blockBytes();
            parts.put(
                    random.nextLong(), new String(random.ints(byteCount, 0, 256).toArray(), 0, byteCount));
        }
    }

    void clear() {
        parts.clear();
        storedIds = Set.of();
    }

    @Override
    public Capture beginCapture(boolean full) {
        if (full) {
            storedIds = Set.of();
        }
        return new PartCapture();
    }

    @Override
    public Restore beginRestore(SnapshotDescriptor snapshot) {
        clear();
        unstagedRestoreCount++;
        return new PartRestore();
    }

    @Override
    public @Nullable Restore beginStagedRestore(SnapshotDescriptor snapshot) {
        if (!supportsStagedRestore) {
            return null;
        }
        Restore restore = new PartRestore();
        openStagedRestores.add(restore);
        return restore;
    }

    private final class PartRestore implements Restore {
        private final Map<Long, String> restoredParts = new LinkedHashMap<>();
        private long partId;

        @Override
        public void beginPart(long id) {
            partId = id;
            restoredParts.put(id, "");
        }

        @Override
        public void write(ByteBuffer source) {
            if (refusesStagedBytes && openStagedRestores.contains(this)) {
                throw new IllegalArgumentException("malformed part " + partId);
            }
            restoredParts.merge(
                    partId, StandardCharsets.ISO_8859_1.decode(source).toString(), String::concat);
        }

        @Override
        public void verifyState() {
            if (hasDigestMismatch) {
                throw new IllegalArgumentException("the restored state does not match its digest");
            }
        }

        @Override
        public void finish() {
            openStagedRestores.remove(this);
            parts.clear();
            parts.putAll(restoredParts);
            storedIds = Set.copyOf(parts.keySet());
        }

        @Override
        public void cancel() {
            openStagedRestores.remove(this);
        }
    }

    private final class PartCapture implements Capture {
        private final Set<Long> ids = Set.copyOf(parts.keySet());
        private final List<Part> captured = new ArrayList<>();
        private final Deque<ByteBuffer> unread = new ArrayDeque<>();

        PartCapture() {
            parts.forEach((id, bytes) -> {
                captured.add(new Part(id, storedIds.contains(id)));
                if (!storedIds.contains(id)) {
                    unread.add(StandardCharsets.ISO_8859_1.encode(bytes));
                }
            });
        }

        @Override
        public List<Part> getParts() {
            return captured;
        }

        @Override
        public int read(ByteBuffer target) {
            if (!unread.getFirst().hasRemaining()) {
                unread.removeFirst();
                return -1;
            }
            int start = target.position();
            Buffers.transferBytes(unread.getFirst(), target, Long.MAX_VALUE);
            return target.position() - start;
        }

        @Override
        public void commit() {
            storedIds = ids;
        }

        @Override
        public void abort() {}
    }
}
