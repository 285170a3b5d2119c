package io.relaymem.verification.check;

import io.relaymem.verification.model.ClusterHistory;
import io.relaymem.verification.model.Listing;
import io.relaymem.verification.model.NamespaceHistory;
import io.relaymem.verification.model.StoredMemory;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** A page of names is sorted, fresh over all namespaces, and has exactly those with a memory at its index. */
final class NamespaceListingCheck extends PromiseCheck {
    private final LongAdder pages = requireEvidence("pages");
    private final LongAdder listedNames = requireEvidence("names listed");
    private final LongAdder omittedNames = declareEvidence("emptied namespaces omitted");

    NamespaceListingCheck(ClusterHistory cluster) {
        super(Promise.NAMESPACE_LISTINGS, cluster);
    }

    @Override
    void checkCluster() {
        for (Listing listing : cluster.listings()) {
            pages.increment();
            long requiredIndex = listing.call().isLinearizable()
                    ? cluster.acknowledgements()
                            .getHighestIndexBefore(listing.attempt().start())
                    : listing.call().minIndex();
            if (listing.result().index() < requiredIndex) {
                reportViolation("stale listing, expected index " + requiredIndex + " or higher", listing);
            } else if (!isWellFormed(listing)) {
                reportViolation(
                        "a name is unknown, repeated, out of order or out of range, or the cursor is wrong", listing);
            }
        }
    }

    private boolean isWellFormed(Listing listing) {
        List<String> names = listing.result().names();
        List<String> validNames = names.stream()
                .filter(listing::coversName)
                .filter(cluster.writtenNamespaces()::contains)
                .sorted()
                .distinct()
                .limit(listing.query().limit())
                .toList();
        String cursor = listing.result().cursor();
        return names.equals(validNames)
                && (cursor == null || (names.size() == listing.query().limit() && cursor.equals(names.getLast())));
    }

    @Override
    void checkNamespace(NamespaceHistory namespace) {
        String name = namespace.getName();
        for (Listing listing : cluster.listings()) {
            if (namespace.isComplete() && listing.coversName(name)) {
                checkPresence(namespace, listing);
            }
        }
    }

    private void checkPresence(NamespaceHistory namespace, Listing listing) {
        long index = listing.result().index();
        Collection<StoredMemory> memories = namespace.getStateAt(index).values();
        if (listing.result().names().contains(namespace.getName())) {
            listedNames.increment();
            if (memories.isEmpty()) {
                reportViolation("namespace " + namespace.getName() + " is empty, but listed", listing);
            }
        } else if (!memories.stream()
                .allMatch(memory -> ExpiryCheck.mayHaveExpired(
                        namespace, memory, listing.attempt().end()))) {
            reportViolation("namespace " + namespace.getName() + " has memories, but is not listed", listing);
        } else if (namespace.getLastWriteIndex(index) > 0) {
            omittedNames.increment();
        }
    }
}
