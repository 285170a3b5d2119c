package io.relaymem.engine.query;

import io.relaymem.api.RecallRequest;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Keeps the lowest names of a listing. It keeps one beyond the limit, so that the last page has no cursor. */
public final class NamespacePage {
    private final RecallRequest.ListNamespaces request;
    private final NavigableSet<byte[]> names = new TreeSet<>(Arrays::compareUnsigned);

    /** The name beyond the limit, once there is one. No higher name can be on the page. */
    private byte @Nullable [] nextPageName;

    NamespacePage(RecallRequest.ListNamespaces request) {
        this.request = request;
    }

    public List<byte[]> getNames() {
        return List.copyOf(names);
    }

    public byte @Nullable [] getNextCursor() {
        return nextPageName == null ? null : names.last();
    }

    boolean acceptsName(byte[] name) {
        byte[] prefix = request.prefix();
        return (nextPageName == null || Arrays.compareUnsigned(name, nextPageName) < 0)
                && (request.cursor() == null || Arrays.compareUnsigned(name, request.cursor()) > 0)
                && Arrays.equals(name, 0, Math.min(name.length, prefix.length), prefix, 0, prefix.length);
    }

    /** Adds a name for which {@link #acceptsName} holds. */
    void addName(byte[] name) {
        names.add(name);
        if (names.size() > request.limit()) {
            nextPageName = names.removeLast();
        }
    }
}
