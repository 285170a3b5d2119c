package io.relaymem.verification.model;

import java.util.ArrayList;
import java.util.List;

/**
 * The result of comparing one reply with the reference model. Clients do not see the log entries that expire memories,
 * so the model keeps a memory with a TTL, and a comparison lists those that the reply proves present or absent.
 */
public record Comparison(List<String> errors, List<StoredMemory> present, List<StoredMemory> expired) {
    Comparison() {
        this(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    }

    /** Checks a count. {@code maxCount} includes all of {@code expiringMemories}, and {@code minCount} none. */
    void checkCount(long count, long minCount, long maxCount, List<StoredMemory> expiringMemories) {
        if (count < minCount || count > maxCount) {
            errors.add("count is " + count + ", expected " + minCount + " to " + maxCount);
        } else if (count == minCount) {
            expiringMemories.forEach(this::addAbsent);
        } else if (count == maxCount) {
            expiringMemories.forEach(this::addPresent);
        }
    }

    void addPresent(StoredMemory memory) {
        if (memory.canExpire()) {
            present.add(memory);
        }
    }

    void addAbsent(StoredMemory memory) {
        if (memory.canExpire()) {
            expired.add(memory);
        } else {
            errors.add("missing " + memory);
        }
    }
}
