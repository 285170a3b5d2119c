package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The lock and the pins of the namespaces whose names hash to one part of the {@link NamespaceTable}. */
public final class NamespaceShard extends ShardLock {
    /** Pins by namespace; null if there is none. Readers change it under the read lock and this object's monitor. */
    private @Nullable Long2ObjectMap<List<Pin>> pins;

    /** The namespace that a write in several steps has changed only in part, or null. The lock guards it. */
    private long incompleteNamespace;

    /** Returns whether {@code namespace} has the state of no index. Only an earlier {@link Pin} can read it then. */
    public boolean isIncomplete(long namespace) {
        return namespace != NULL && namespace == incompleteNamespace;
    }

    /** Requires the write lock. */
    void setIncomplete(long namespace, boolean isIncomplete) {
        incompleteNamespace = isIncomplete ? namespace : NULL;
    }

    /** Requires the write lock. */
    List<Pin> getPins(long namespace) {
        return pins == null ? List.of() : pins.getOrDefault(namespace, List.of());
    }

    synchronized void addPin(Pin pin) {
        if (pins == null) {
            pins = new Long2ObjectOpenHashMap<>(2);
        }
        pins.computeIfAbsent(pin.getNamespace(), (long _) -> new ArrayList<>(1)).add(pin);
    }

    /** Returns whether {@code pin} was the last one of its namespace. */
    synchronized boolean removePin(Pin pin) {
        Long2ObjectMap<List<Pin>> pinsByNamespace = Objects.requireNonNull(pins);
        List<Pin> namespacePins = pinsByNamespace.get(pin.getNamespace());
        namespacePins.remove(pin);
        if (!namespacePins.isEmpty()) {
            return false;
        }
        pinsByNamespace.remove(pin.getNamespace());
        if (pinsByNamespace.isEmpty()) {
            pins = null;
        }
        return true;
    }

    /** Returns once no reader holds the lock or a pin. */
    void waitUntilUnused() {
        for (long attempt = 0; ; attempt++) {
            lockWrite();
            boolean isUnused = pins == null;
            unlockWrite();
            if (isUnused) {
                return;
            }
            backOff(attempt);
        }
    }
}
