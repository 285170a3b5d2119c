package io.relaymem.engine.query;

import io.relaymem.api.HashSlots;
import io.relaymem.api.RecallRequest;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Keeps the lowest names of a listing. It keeps one beyond the limit, so that the last page has no cursor. */
public final class NamespacePage {
    private final RecallRequest.ListNamespaces request;

    /** The time at which each namespace expires, by its name. */
    private final NavigableMap<byte[], Long> names = new TreeMap<>(Arrays::compareUnsigned);

    /** The name beyond the limit, once there is one. No higher name can be on the page. */
    private byte @Nullable [] nextPageName;

    private IntPredicate isSlotListed = _ -> true;

    NamespacePage(RecallRequest.ListNamespaces request) {
        this.request = request;
    }

    public List<byte[]> getNames() {
        return List.copyOf(names.keySet());
    }

    /** Returns whether all memories of a namespace on the page expire at or before {@code timeMs}. */
    public boolean hasDueNamespace(long timeMs) {
        return names.values().stream().anyMatch(expiresAtMs -> expiresAtMs <= timeMs);
    }

    public byte @Nullable [] getNextCursor() {
        return nextPageName == null ? null : names.lastKey();
    }

    void setSlotFilter(IntPredicate filter) {
        isSlotListed = filter;
    }

    boolean acceptsName(byte[] name) {
        byte[] prefix = request.prefix();
        return (nextPageName == null || Arrays.compareUnsigned(name, nextPageName) < 0)
                && (request.cursor() == null || Arrays.compareUnsigned(name, request.cursor()) > 0)
                && Arrays.equals(name, 0, Math.min(name.length, prefix.length), prefix, 0, prefix.length);
    }

    /** Adds a name for which {@link #acceptsName} holds, unless its slot is not listed. */
    void addName(byte[] name, long expiresAtMs) {
        if (!isSlotListed.test(HashSlots.computeSlot(name))) {
            return;
        }
        names.put(name, expiresAtMs);
        if (names.size() > request.limit()) {
            nextPageName = names.pollLastEntry().getKey();
        }
    }
}
