package io.relaymem.engine.store;

import io.relaymem.api.HashSlots;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** Tells each running namespace listing which namespaces the writer creates and drops, so that it can undo that. */
public final class NamespaceChanges {
    /** The entry after {@code previousIndex} created or dropped the namespace {@code name}, or it was freed. */
    public record Change(byte[] name, boolean isCreation, long previousIndex, long expiresAtMs) {
        /** Returns whether the namespace existed under {@code times}, if this is its first change since their index. */
        public boolean existedAt(SlotTimes times) {
            return !isCreation && expiresAtMs > times.getTimeMs(HashSlots.computeSlot(name));
        }
    }

    private final List<Consumer<Change>> listeners = new CopyOnWriteArrayList<>();

    /** {@code listener} runs on the writer's thread. */
    public void addListener(Consumer<Change> listener) {
        listeners.add(listener);
    }

    public void removeListener(Consumer<Change> listener) {
        listeners.remove(listener);
    }

    /** Requires the write lock of the namespace's shard. */
    void publishChange(long namespace, boolean isCreation, long previousIndex) {
        if (!listeners.isEmpty()) {
            long expiresAtMs = Expiry.getNamespaceExpiryMs(namespace);
            Change change = new Change(Namespace.copyName(namespace), isCreation, previousIndex, expiresAtMs);
            listeners.forEach(listener -> listener.accept(change));
        }
    }
}
