package io.relaymem.simulator.invariant;

import io.relaymem.api.HashSlots;
import io.relaymem.api.Operation;
import io.relaymem.api.WriteRequest;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.model.Requests;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;

/**
 * A new request id never conflicts. It is refused as expired only if it is a UUIDv7 between two of its slot that are
 * past the retention. Those are at most a retention apart, unless the slot needs more intervals than the engine keeps.
 * A forget with a UUIDv7 never needs memory.
 */
final class JustifiedRequestIdRefusals extends Invariant {
    private static final int MAX_INTERVALS_PER_SLOT = 8;

    private record Execution(WriteRequest request, long timestampMs) {}

    private final long retentionMs;
    private final List<Execution> executions = new ArrayList<>();

    JustifiedRequestIdRefusals(SimulatedCluster cluster) {
        this.retentionMs = cluster.getSettings().engine().requestIdRetentionMs();
    }

    @Override
    public void onCommitted(AppliedEntry entry) {
        AppliedEntry.Write write = entry.write();
        if (write == null) {
            return;
        }
        WriteRequest request = write.attempt().getRequest();
        boolean isJustified = switch (write.getStatus()) {
            case REQUEST_ID_CONFLICT -> isRepeat(request);
            case REQUEST_ID_EXPIRED -> isRepeat(request) || mayHaveEvictedTime(request, entry.timestampMs());
            case MEMORY_FULL -> mayNeedMemory(request);
            default -> true;
        };
        if (!isJustified) {
            throw createViolation(entry + " has no reason for " + write.getStatus());
        }
        if (ExactlyOnce.isExecuted(write.getStatus())) {
            executions.add(new Execution(request, entry.timestampMs()));
        }
    }

    private boolean isRepeat(WriteRequest request) {
        return executions.stream()
                .map(Execution::request)
                .anyMatch(earlier -> Arrays.equals(earlier.requestId(), request.requestId())
                        && Arrays.equals(earlier.namespace(), request.namespace()));
    }

    private boolean mayHaveEvictedTime(WriteRequest request, long timestampMs) {
        OptionalLong second = Requests.parseUuid7Second(request);
        if (second.isEmpty()) {
            return false;
        }
        NavigableSet<Long> evictableSeconds = new TreeSet<>();
        for (Execution earlier : executions) {
            if (timestampMs - earlier.timestampMs > retentionMs
                    && HashSlots.computeSlot(earlier.request.namespace())
                            == HashSlots.computeSlot(request.namespace())) {
                Requests.parseUuid7Second(earlier.request).ifPresent(evictableSeconds::add);
            }
        }
        Long previous = evictableSeconds.floor(second.getAsLong());
        Long next = evictableSeconds.ceiling(second.getAsLong());
        return previous != null
                && next != null
                && ((next - previous - 1) * 1000 <= retentionMs || evictableSeconds.size() > MAX_INTERVALS_PER_SLOT);
    }

    private static boolean mayNeedMemory(WriteRequest request) {
        return Requests.parseUuid7Second(request).isEmpty()
                || request.operations().stream()
                        .anyMatch(operation -> operation instanceof Operation.Remember
                                || operation instanceof Operation.Update
                                || operation instanceof Operation.Refresh);
    }
}
