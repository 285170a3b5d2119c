package io.relaymem.verification.model;

import io.relaymem.verification.history.Query;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * The order of one page of a list. All pages are in the order of the versions at the first page's index, and omit the
 * memories created since.
 *
 * @param states the namespace's state after each write, by index
 * @param index the index of the page
 * @param after the end of the previous page, or null for the first page
 */
record ListOrder(NavigableMap<Long, Map<String, StoredMemory>> states, long index, Query.@Nullable PageEnd after) {
    /**
     * The version by which a memory is sorted.
     *
     * @param mayBeRecreated whether a remember may have followed the memory's expiry, and so have created a new memory
     */
    private record Position(String id, long version, boolean mayBeRecreated) {
        boolean mustPrecede(Position other) {
            return version > other.version || (version == other.version && precedesById(id, other.id));
        }
    }

    static boolean precedesById(String first, String second) {
        return Arrays.compareUnsigned(first.getBytes(StandardCharsets.UTF_8), second.getBytes(StandardCharsets.UTF_8))
                < 0;
    }

    /** Returns whether the page lacks a write that the previous page included. */
    boolean isOlderThanPreviousPage() {
        Long nextWriteIndex = states.higherKey(index);
        return after != null && nextWriteIndex != null && nextWriteIndex <= after.pageIndex();
    }

    boolean mayFollowCursor(StoredMemory memory) {
        if (after == null) {
            return true;
        }
        Position cursor = findPosition(after.id(), after.pageIndex());
        Position position = findPosition(memory.id(), index);
        return cursor != null && position != null && !memory.id().equals(after.id()) && !position.mustPrecede(cursor);
    }

    boolean mustFollowCursor(StoredMemory memory) {
        if (after == null) {
            return true;
        }
        Position cursor = findPosition(after.id(), after.pageIndex());
        Position position = findPosition(memory.id(), index);
        return cursor != null && position != null && !position.mayBeRecreated && cursor.mustPrecede(position);
    }

    boolean mustPrecede(StoredMemory first, StoredMemory second) {
        Position firstPosition = findPosition(first.id(), index);
        Position secondPosition = findPosition(second.id(), index);
        return firstPosition != null && secondPosition != null && firstPosition.mustPrecede(secondPosition);
    }

    /** Returns the position on the page at {@code pageIndex}, or null unless the memory existed since the first page. */
    private @Nullable Position findPosition(String id, long pageIndex) {
        long startIndex = after == null ? pageIndex : Math.min(after.startIndex(), pageIndex);
        Map.Entry<Long, Map<String, StoredMemory>> startState = states.floorEntry(startIndex);
        StoredMemory initial = startState == null ? null : startState.getValue().get(id);
        if (initial == null) {
            return null;
        }
        StoredMemory previous = initial;
        boolean mayBeRecreated = false;
        for (Map<String, StoredMemory> state :
                states.subMap(startIndex, false, pageIndex, true).values()) {
            StoredMemory current = state.get(id);
            if (current == null) {
                return null;
            }
            mayBeRecreated |= current.createdIndex() != previous.createdIndex() && previous.canExpire();
            previous = current;
        }
        return new Position(id, initial.version(), mayBeRecreated);
    }
}
