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
