package io.relaymem.engine.store;

import io.relaymem.api.HashSlots;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Tells each namespace listing how one partition's set of namespaces has changed, so that it can undo that. A partition
 * can be ahead of the others, so it retains its changes until all partitions have applied their index.
 */
public final class NamespaceChanges {
    /** A change that is part of the partition's state from {@code index} on. */
    public sealed interface Change {
        long index();
    }

    /** The namespace {@code name} was created, dropped or freed. */
    public record NameChange(long index, byte[] name, boolean isCreation, long expiresAtMs) implements Change {
        /** Returns whether the namespace existed under {@code times}, if this is its first change since their index. */
        public boolean existedAt(SlotTimes times) {
            return !isCreation && expiresAtMs > times.getTimeMs(HashSlots.computeSlot(name));
        }
    }

    /** An expiry entry advanced {@code slots} from {@code previousTimes}. */
    public record TimesChange(long index, SlotTimes previousTimes, int[] slots) implements Change {}

    private final List<Consumer<Change>> listeners = new ArrayList<>();
    private final Queue<Change> retainedChanges = new ArrayDeque<>();
    private final LongSupplier commonIndex;
    private long changeIndex;

    /** {@code commonIndex} returns an index that all partitions have applied. */
    NamespaceChanges(LongSupplier commonIndex) {
        this.commonIndex = commonIndex;
    }

    /** Passes the retained changes to {@code listener}, and later ones on the writer's thread. */
    public synchronized void addListener(Consumer<Change> listener) {
        retainedChanges.forEach(listener);
        listeners.add(listener);
    }

    public synchronized void removeListener(Consumer<Change> listener) {
        listeners.remove(listener);
    }

    /** Sets the index of the writer's next changes: those of an entry, and the freeing that follows it. */
    public void setChangeIndex(long index) {
        changeIndex = index;
    }

    /** Requires the write lock of the namespace's shard. */
    void publishChange(long namespace, boolean isCreation) {
        addChange(new NameChange(
                changeIndex, Namespace.copyName(namespace), isCreation, Expiry.getNamespaceExpiryMs(namespace)));
    }

    /** Precedes the replacement of {@code previousTimes}. */
    void publishTimesChange(SlotTimes previousTimes, int[] slots) {
        addChange(new TimesChange(changeIndex, previousTimes, slots));
    }

    private synchronized void addChange(Change change) {
        listeners.forEach(listener -> listener.accept(change));
        retainedChanges.add(change);
        long appliedIndex = commonIndex.getAsLong();
        while (!retainedChanges.isEmpty() && retainedChanges.element().index() <= appliedIndex) {
            retainedChanges.remove();
        }
    }
}
