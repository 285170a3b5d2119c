package io.relaymem.simulator.invariant;

import io.relaymem.api.WriteRequest;
import io.relaymem.engine.WriteCodec;
import io.relaymem.engine.WriteStatus;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.model.Memory;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Once a request has a result, every repeat returns that result. Only after the retention may a repeat be refused as
 * expired, and it is never executed again.
 */
final class ExactlyOnce extends Invariant {
    private record RequestKey(String namespace, String requestId) {}

    private record Execution(AppliedEntry.Write write, long timestampMs) {}

    private final long retentionMs;
    private final Map<RequestKey, Execution> executions = new HashMap<>();

    ExactlyOnce(SimulatedCluster cluster) {
        this.retentionMs = cluster.getSettings().engine().requestIdRetentionMs();
    }

    /** Returns whether {@code status} is the result of executing the operations, and is therefore remembered. */
    static boolean isExecuted(WriteStatus status) {
        return status == WriteStatus.OK || status == WriteStatus.NOT_FOUND || status == WriteStatus.VERSION_MISMATCH;
    }

    @Override
    public void onCommitted(AppliedEntry entry) {
        AppliedEntry.Write write = entry.write();
        if (write == null) {
            return;
        }
        WriteRequest request = write.attempt().getRequest();
        RequestKey key = new RequestKey(Memory.toText(request.namespace()), Memory.toText(request.requestId()));
        Execution first = executions.get(key);
        if (first != null) {
            if (!isValidRepeat(first, write, entry.timestampMs())) {
                throw createViolation(entry + " repeats " + first + " with another result");
            }
        } else if (write.result().index() != entry.index() || write.result().epoch() != entry.epoch()) {
            throw createViolation(entry + " is a new request, but has the result of another entry");
        } else if (isExecuted(write.getStatus())) {
            executions.put(key, new Execution(write, entry.timestampMs()));
        }
    }

    private boolean isValidRepeat(Execution first, AppliedEntry.Write repeat, long timestampMs) {
        if (repeat.getStatus() == WriteStatus.REQUEST_ID_EXPIRED) {
            return timestampMs - first.timestampMs > retentionMs;
        }
        boolean hasSameContent = Arrays.equals(
                WriteCodec.encode(first.write.attempt().getRequest()),
                WriteCodec.encode(repeat.attempt().getRequest()));
        return hasSameContent
                ? repeat.result().equals(first.write.result())
                : repeat.getStatus() == WriteStatus.REQUEST_ID_CONFLICT;
    }
}
