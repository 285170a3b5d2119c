package io.relaymem.engine.store;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** Tells each running namespace listing which namespaces the writer creates and drops, so that it can undo that. */
public final class NamespaceChanges {
    /** The entry after {@code previousIndex} created or dropped the namespace {@code name}. */
    public record Change(byte[] name, boolean isCreation, long previousIndex) {}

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
            Change change = new Change(Namespace.copyName(namespace), isCreation, previousIndex);
            listeners.forEach(listener -> listener.accept(change));
        }
    }
}
