package io.relaymem.server.request;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** The connections of all loops, among which those with the largest buffers are evicted. Any thread may call it. */
public final class BufferOwners {
    /** A connection whose buffers count in the {@link ClientBudget}. Any thread may call it. */
    public interface Owner {
        long getBufferedBytes();

        /** Frees the buffers if the caller is the owner's loop. Otherwise makes that loop call {@link #evictLargest}. */
        void requestEviction();
    }

    private record Candidate(Owner owner, long byteCount) {}

    private final Set<Owner> owners = ConcurrentHashMap.newKeySet();
    private final LongSupplier excessBytes;

    BufferOwners(LongSupplier excessBytes) {
        this.excessBytes = excessBytes;
    }

    public void addOwner(Owner owner) {
        owners.add(owner);
    }

    public void removeOwner(Owner owner) {
        owners.remove(owner);
    }

    /**
     * Evicts as many connections as necessary, because one iteration reads from hundreds. One connection may take the
     * node over its budget, so that the largest legal reply can always be sent.
     */
    public void evictLargest() {
        long initialExcessBytes = excessBytes.getAsLong();
        if (initialExcessBytes <= 0) {
            return;
        }
        List<Candidate> candidates = new ArrayList<>();
        for (Owner owner : owners) {
            long byteCount = owner.getBufferedBytes();
            if (byteCount > 0) {
                candidates.add(new Candidate(owner, byteCount));
            }
        }
        // A buffer that grew or was freed during the scan may be missing from candidates, so it must not count.
        long remainingBytes = Math.min(initialExcessBytes, excessBytes.getAsLong());
        candidates.sort(Comparator.comparingLong(Candidate::byteCount).reversed());
        for (Candidate candidate : candidates) {
            if (remainingBytes <= candidate.byteCount) {
                return;
            }
            remainingBytes -= candidate.byteCount;
            candidate.owner.requestEviction();
        }
    }
}
